// The page's language: the user's choice, or else the browser's.

import { chineseErrors } from "./errors-zh.js";
import { chinese } from "./messages-zh.js";
import { english } from "./messages-en.js";

const LANGUAGE_KEY = "tangle.language";
const isChinese = (localStorage.getItem(LANGUAGE_KEY) ?? navigator.language).startsWith("zh");

export const language = isChinese ? "zh-CN" : "en";
export const messages = isChinese ? chinese : english;

/** @param {Pick<import("./api.js").ApiError, "causeCode" | "code" | "parameters" | "message">} error */
export function translateError(error) {
  const translate = isChinese && (chineseErrors[error.causeCode] ?? chineseErrors[error.code]);
  return translate ? translate(error.parameters) : error.message;
}

export function toggleLanguage() {
  localStorage.setItem(LANGUAGE_KEY, isChinese ? "en" : "zh");
  location.reload();
}

const timeFormat = new Intl.DateTimeFormat(language, { timeStyle: "short" });
const dateTimeFormat = new Intl.DateTimeFormat(language, { dateStyle: "medium", timeStyle: "short" });

/** @param {number} timestamp Unix milliseconds. An author can claim a time that `Date` cannot represent. */
export function formatTime(timestamp) {
  const date = new Date(timestamp);
  if (Number.isNaN(date.getTime())) return messages.invalidTime;
  return (date.toDateString() === new Date().toDateString() ? timeFormat : dateTimeFormat).format(date);
}

const dayFormat = new Intl.DateTimeFormat(language, { month: "short", day: "numeric" });
const dateFormat = new Intl.DateTimeFormat(language, { dateStyle: "short" });

/** @param {number} timestamp Like `formatTime`, but only today's has a time of day. */
export function formatShortTime(timestamp) {
  const [date, today] = [new Date(timestamp), new Date()];
  if (Number.isNaN(date.getTime()) || date.toDateString() === today.toDateString()) return formatTime(timestamp);
  return (date.getFullYear() === today.getFullYear() ? dayFormat : dateFormat).format(date);
}
