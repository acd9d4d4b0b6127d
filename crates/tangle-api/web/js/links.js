// Finds the web addresses in a post's text.

import { html } from "./dom.js";

/**
 * An address ends at a space, an invisible character, a quotation mark or Chinese punctuation. The two joiners are part
 * of the spelling in Persian, Indic scripts and emoji.
 */
const ADDRESS = /(https?:\/\/(?:[^\s\p{C}<>"，。、；：！？「」『』《》【】“”‘…]|\p{Join_Control})+)/u;
const [OPENING_BRACKETS, CLOSING_BRACKETS] = ["([{（", ")]}）"];
const TRAILING_PUNCTUATION = ".,:;!?'’*([{（";

/** @param {string} candidate Cuts it at a bracket that was opened before it, and drops the sentence's punctuation. */
function trimAddress(candidate) {
  let end = 0;
  for (let index = 0, depth = 0; index < candidate.length; index++) {
    if (OPENING_BRACKETS.includes(candidate[index])) depth++;
    if (CLOSING_BRACKETS.includes(candidate[index]) && --depth < 0) break;
    if (!TRAILING_PUNCTUATION.includes(candidate[index])) end = index + 1;
  }
  return candidate.slice(0, end);
}

/** @param {string} text A link shows its own address. */
export function renderLinks(text) {
  return text.split(ADDRESS).flatMap((part, index) => {
    const href = index % 2 ? trimAddress(part) : "";
    if (!URL.canParse(href)) return part;
    return [html("a", { href, target: "_blank", rel: "noreferrer", dir: "ltr" }, href), part.slice(href.length)];
  });
}
