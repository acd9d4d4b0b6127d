// The files of a post. None is ever a document or a URL of the page: a photo is decoded to pixels, and a download is binary.

/** @import { Post } from "./types.js" */
import { callApi, fetchBlob } from "./api.js";
import { backend } from "./backend.js";
import { openDialog, renderLiveSection, runAction } from "./dialog.js";
import { html } from "./dom.js";
import { runExclusively } from "./locks.js";
import { MAX_PHOTO_PX, drawPhoto } from "./metadata.js";

const SHOWN_TYPES = ["image/jpeg", "image/png", "image/gif", "image/webp"];
/** A larger photo is fetched only on a click, like any other file. */
const MAX_SHOWN_BYTES = 3_000_000;
const THUMBNAIL_PX = 320;
const THUMBNAIL_RETRY_DELAY_MS = 5000;
/** For thumbnails, and again for clicks. With the event stream, that leaves one of the browser's six connections. */
const CONNECTION_COUNT = 2;
let fetchCount = 0;

/** @type {WeakMap<Element, () => Promise<void>>} */
const thumbnailLoaders = new WeakMap();
const visibilityObserver = new IntersectionObserver((entries) => {
  for (const { target } of entries.filter((entry) => entry.isIntersecting)) {
    visibilityObserver.unobserve(target);
    const observeAgain = () => target.isConnected && visibilityObserver.observe(target);
    thumbnailLoaders
      .get(target)?.()
      .catch(() => setTimeout(observeAgain, THUMBNAIL_RETRY_DELAY_MS));
  }
});

/** @type {(path: string, purpose: "thumbnail" | "click") => Promise<Blob>} A file that the device lacks holds its connection. */
function fetchAttachment(path, purpose) {
  if (backend.isBrowserDevice) return fetchBlob(path);
  return runExclusively(`${purpose}.${fetchCount++ % CONNECTION_COUNT}`, (signal) => fetchBlob(path, signal));
}

/** @param {Post} post */
export function renderAttachments({ id, attachments }) {
  const buttons = attachments?.map(({ name, media_type, byte_count }, index) => {
    const path = `/posts/${id}/attachments/${index}`;
    const size = byte_count < 1e6 ? `${Math.ceil(byte_count / 1e3)} kB` : `${(byte_count / 1e6).toFixed(1)} MB`;
    const download = async () => {
      saveButton.disabled = true;
      await runAction(async () => saveFile(name, await fetchAttachment(path, "click")));
      saveButton.disabled = false;
    };
    const saveButton = html("button", { type: "button", onclick: download }, html("bdi", {}, name), ` (${size})`);
    const isShown = SHOWN_TYPES.includes(media_type) && byte_count <= MAX_SHOWN_BYTES;
    return isShown ? renderThumbnail(id, name, path, saveButton) : saveButton;
  });
  return buttons && html("div", { class: "attachments" }, ...buttons);
}

/** @type {(postId: string, name: string, path: string, saveButton: HTMLElement) => HTMLElement} */
function renderThumbnail(postId, name, path, saveButton) {
  const thumbnail = html("canvas");
  thumbnailLoaders.set(thumbnail, async () => {
    const file = await fetchAttachment(path, "thumbnail");
    // A file that cannot be decoded is not fetched again.
    await drawPhoto(thumbnail, file, THUMBNAIL_PX).catch(console.warn);
  });
  visibilityObserver.observe(thumbnail);
  const showPhoto = async () => {
    const photo = html("canvas", { class: "photo", role: "img", "aria-label": name });
    await drawPhoto(photo, await fetchAttachment(path, "click"), MAX_PHOTO_PX).catch(() => (photo.hidden = true));
    const closeIfErased = async () => {
      if (!(await callApi("GET", `/posts/${postId}`)).attachments) dialog.close();
    };
    const dialog = openDialog(
      name,
      photo,
      saveButton,
      renderLiveSection(closeIfErased, () => []),
    );
  };
  const onclick = () => runAction(showPhoto);
  return html("button", { type: "button", class: "thumbnail", "aria-label": name, onclick }, thumbnail);
}

/** @type {(name: string, file: Blob) => void} */
function saveFile(name, file) {
  const url = URL.createObjectURL(new Blob([file], { type: "application/octet-stream" }));
  html("a", { href: url, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(url), 60_000);
}
