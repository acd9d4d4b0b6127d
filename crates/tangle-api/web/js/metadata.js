// Keeps the location and other metadata of a photo from being sent. A file's content decides, since its name may not.

import { messages } from "./i18n.js";

export const MAX_PHOTO_PX = 2048;
const HEADER_BYTES = 32;
/** JPEG, PNG, TIFF with the raw formats on it, other raw formats, JPEG XL, JPEG XR and Photoshop. */
const PHOTO_PREFIXES = [
  ...["\xff\xd8\xff", "\x89PNG", "II*\0", "MM\0*", "II+\0", "MM\0+", "IIRO", "IIRS", "MMOR", "IIU\0", "II\x1a\0"],
  ...["FUJIFILM", "FOVb", "\0MRM", "\xff\x0a", "II\xbc", "8BPS"],
];
/** WebP, and the formats made of ISO boxes: HEIF, AVIF, CR3, JPEG XL and JPEG 2000. */
const PHOTO_CONTAINER = /^RIFF.{4}WEBP|^.{4}(ftyp(.{4})*(he[iv][cxms]|m[is]f\d|avi[fs]|crx )|JXL |jP {2})/s;
const VIDEO_CONTAINER = /^.{4}(ftyp|moov|mdat|wide)/s;
/** The tags of QuickTime, 3GPP, Apple's metadata keys and XMP. */
const VIDEO_LOCATION = /\xa9xyz|loci\0|ISO6709|GPSL(at|ong)itude/;

export class UnreadablePhotoError extends Error {}

/** @type {(canvas: HTMLCanvasElement, file: Blob, maxSidePx: number) => Promise<void>} */
export async function drawPhoto(canvas, file, maxSidePx) {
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

/** @param {File} file Returns a photo's pixels alone, and another file as it is. Refuses a location that would remain. */
export async function removeMetadata(file) {
  const header = String.fromCharCode(...new Uint8Array(await file.slice(0, HEADER_BYTES).arrayBuffer()));
  const isPhoto =
    PHOTO_PREFIXES.some((prefix) => header.startsWith(prefix)) ||
    PHOTO_CONTAINER.test(header) ||
    (file.type.startsWith("image/") && file.type !== "image/svg+xml");
  /** @type {File | null} */
  let result = file;
  if (/^GIF8[79]a/.test(header)) result = await removeGifMetadata(file);
  else if (isPhoto) result = await encodePixels(file);
  else if (VIDEO_CONTAINER.test(header) && (await hasVideoLocation(file))) result = null;
  if (!result) throw new UnreadablePhotoError(messages.unreadablePhoto(file.name));
  return result;
}

/** @param {File} file Returns null if the browser cannot decode it. */
async function encodePixels(file) {
  const canvas = document.createElement("canvas");
  /** @type {Blob | null} */
  const photo = await drawPhoto(canvas, file, MAX_PHOTO_PX).then(
    () => new Promise((resolve) => canvas.toBlob(resolve, "image/jpeg", 0.85)),
    () => null,
  );
  return photo && new File([photo], `${file.name.replace(/\.\w+$/, "")}.jpg`, { type: photo.type });
}

/** @param {File} file Keeps the frames, their timing and the loop count. Returns null if a block is malformed. */
async function removeGifMetadata(file) {
  const [IMAGE, EXTENSION, TRAILER, GRAPHIC_CONTROL] = [0x2c, 0x21, 0x3b, 0xf9];
  const bytes = new Uint8Array(await file.arrayBuffer());
  /** @param {number} flags */
  const getPaletteLength = (flags) => (flags & 0x80 ? 3 << ((flags & 7) + 1) : 0);
  let offset = 13 + getPaletteLength(bytes[10]);
  const blocks = [bytes.subarray(0, offset)];
  while (offset !== bytes.length && bytes[offset] !== TRAILER) {
    const [start, kind] = [offset, bytes[offset]];
    if (kind !== IMAGE && kind !== EXTENSION) return null;
    offset += kind === IMAGE ? 11 + getPaletteLength(bytes[offset + 9]) : 2;
    while (bytes[offset]) offset += bytes[offset] + 1;
    const block = bytes.subarray(start, ++offset);
    const isLoopCount = block.length === 19 && String.fromCharCode(...block.subarray(3, 14)) === "NETSCAPE2.0";
    if (kind === IMAGE || block[1] === GRAPHIC_CONTROL || isLoopCount) blocks.push(block);
  }
  return new File([...blocks, new Uint8Array([TRAILER])], file.name, { type: "image/gif" });
}

/** @param {File} file An MP4 or QuickTime file, of which only `mdat` is skipped: media data can match by chance. */
async function hasVideoLocation(file) {
  const decoder = new TextDecoder("latin1");
  /** @type {(start: number, end?: number) => Promise<boolean>} */
  const hasLocationTag = async (start, end) =>
    VIDEO_LOCATION.test(decoder.decode(await file.slice(start, end).arrayBuffer()));
  let metadataOffset = 0;
  for (let offset = 0; offset + 16 <= file.size;) {
    const header = new DataView(await file.slice(offset, offset + 16).arrayBuffer());
    const length = header.getUint32(0) === 1 ? Number(header.getBigUint64(8)) : header.getUint32(0) || file.size;
    if (length < 8) break;
    if (decoder.decode(header).slice(4, 8) === "mdat") {
      if (await hasLocationTag(metadataOffset, offset)) return true;
      metadataOffset = Math.min(offset + length, file.size);
    }
    offset += length;
  }
  return hasLocationTag(metadataOffset);
}
