// The files of a post. None is ever a document or a URL of the page: a photo is decoded to pixels, and a download is binary.

/** @import { Post } from "./types.js" */
import { fetchBlob } from "./api.js";
import { openDialog, runAction } from "./dialog.js";
import { html, renderButton, setChildren } from "./dom.js";
import { messages } from "./i18n.js";

const SHOWN_TYPES = ["image/jpeg", "image/png", "image/gif", "image/webp"];
/** A larger photo is fetched only on a click, like any other file. */
const MAX_SHOWN_BYTES = 3_000_000;
const THUMBNAIL_PX = 320;
const MAX_PHOTO_PX = 2048;

/** @type {WeakMap<Element, () => Promise<void>>} */
const thumbnailLoaders = new WeakMap();
const visibilityObserver = new IntersectionObserver((entries) => {
  for (const { target } of entries.filter((entry) => entry.isIntersecting)) {
    // After a failure, the next scroll into view tries again.
    const loadThumbnail = thumbnailLoaders.get(target);
    loadThumbnail?.().then(() => visibilityObserver.unobserve(target), console.warn);
  }
});

/** @param {Post} post */
export function renderAttachments({ id, attachments }) {
  const buttons = attachments?.map(({ name, media_type, byte_count }, index) => {
    const fetchFile = () => fetchBlob(`/posts/${id}/attachments/${index}`);
    const size = byte_count < 1e6 ? `${Math.ceil(byte_count / 1e3)} kB` : `${(byte_count / 1e6).toFixed(1)} MB`;
    const download = async () => {
      saveButton.disabled = true;
      await runAction(async () => saveFile(name, await fetchFile()));
      saveButton.disabled = false;
    };
    const saveButton = html("button", { type: "button", onclick: download }, html("bdi", {}, name), ` (${size})`);
    const isShown = SHOWN_TYPES.includes(media_type) && byte_count <= MAX_SHOWN_BYTES;
    return isShown ? renderThumbnail(name, fetchFile, saveButton) : saveButton;
  });
  return buttons && html("div", { class: "attachments" }, ...buttons);
}

/** @type {(name: string, fetchFile: () => Promise<Blob>, saveButton: HTMLElement) => HTMLElement} */
function renderThumbnail(name, fetchFile, saveButton) {
  const thumbnail = html("canvas");
  thumbnailLoaders.set(thumbnail, async () => drawPhoto(thumbnail, await fetchFile(), THUMBNAIL_PX));
  visibilityObserver.observe(thumbnail);
  const showPhoto = async () => {
    const photo = html("canvas", { class: "photo", role: "img", "aria-label": name });
    await drawPhoto(photo, await fetchFile(), MAX_PHOTO_PX).catch(() => (photo.hidden = true));
    openDialog(name, photo, saveButton);
  };
  const onclick = () => runAction(showPhoto);
  return html("button", { type: "button", class: "thumbnail", "aria-label": name, onclick }, thumbnail);
}

/** @type {(canvas: HTMLCanvasElement, file: Blob, maxSidePx: number) => Promise<void>} */
async function drawPhoto(canvas, file, maxSidePx) {
  const bitmap = await createImageBitmap(file);
  const scale = Math.min(1, maxSidePx / Math.max(bitmap.width, bitmap.height));
  [canvas.width, canvas.height] = [Math.ceil(bitmap.width * scale), Math.ceil(bitmap.height * scale)];
  const context = canvas.getContext("2d");
  if (context) {
    Object.assign(context, { fillStyle: "white", imageSmoothingQuality: "high" });
    context.fillRect(0, 0, canvas.width, canvas.height);
    context.drawImage(bitmap, 0, 0, canvas.width, canvas.height);
  }
  bitmap.close();
}

/** @type {(name: string, file: Blob) => void} */
function saveFile(name, file) {
  const url = URL.createObjectURL(new Blob([file], { type: "application/octet-stream" }));
  html("a", { href: url, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(url), 60_000);
}

/** @param {File} file Returns a photo's pixels alone, without its location or other metadata. */
async function removeMetadata(file) {
  const isPhoto = file.type.startsWith("image/") || /\.(hei[cf]|dng)$/i.test(file.name);
  if (!isPhoto || ["image/gif", "image/svg+xml"].includes(file.type)) return file;
  const canvas = html("canvas");
  /** @type {Blob | null} */
  const photo = await drawPhoto(canvas, file, MAX_PHOTO_PX).then(
    () => new Promise((resolve) => canvas.toBlob(resolve, "image/jpeg", 0.85)),
    () => null,
  );
  if (!photo) throw new UnreadablePhotoError(messages.unreadablePhoto(file.name));
  return new File([photo], `${file.name.replace(/\.\w+$/, "")}.jpg`, { type: photo.type });
}

export class UnreadablePhotoError extends Error {}

/** The files that the user has chosen for the next post. */
export class FilePicker {
  /** @type {File[]} */
  files = [];
  #onChange;
  #input = html("input", { type: "file", multiple: true, hidden: true, onchange: () => this.#addFiles() });
  #keepsOriginals = html("input", { type: "checkbox", onchange: () => this.#onChange() });
  button = renderButton(messages.attach, () => this.#input.click());
  element = html("div", { class: "attachments", hidden: true }, this.#input);

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#onChange = onChange;
  }

  /** @param {File[]} files */
  setFiles(files) {
    this.files = files;
    this.element.hidden = !files.length;
    this.#keepsOriginals.checked &&= files.length > 0;
    const buttons = files.map((file) => {
      const onclick = () => this.setFiles(files.filter((other) => other !== file));
      return html("button", { type: "button", "aria-label": messages.detach(file.name), onclick }, `${file.name} ✕`);
    });
    const option = html("label", { class: "row muted" }, this.#keepsOriginals, messages.keepOriginals);
    setChildren(this.element, [this.#input, ...buttons, option]);
    this.#onChange();
  }

  /** @type {(text: string, replyTo?: string) => Promise<FormData>} */
  async buildForm(text, replyTo) {
    const form = new FormData();
    // A string field would get its line breaks rewritten.
    form.append("text", new Blob([text]));
    if (replyTo) form.append("reply_to", replyTo);
    for (const file of this.files)
      form.append("file", this.#keepsOriginals.checked ? file : await removeMetadata(file));
    return form;
  }

  #addFiles() {
    this.setFiles([...this.files, ...(this.#input.files ?? [])]);
    this.#input.value = "";
  }
}
