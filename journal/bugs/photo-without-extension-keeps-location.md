# photo_without_extension_keeps_location

**Found by** a model that tested attachments.

**Symptom.** A JPEG named `IMG_0001` was sent with its GPS tags, and a GIF with its comments.

**Cause.** The page took the browser's media type, which comes from the extension.

**Fix.** `metadata.js` reads the file's signature. It re-encodes a photo, rewrites a GIF without its other blocks, and
refuses a photo that it cannot decode or an MP4 or QuickTime video with a location tag.

**Test.** The case of this name, and "a location is removed or refused" in `tests/clients/reading.test.js`.

**Cost.** Such a video now needs the option for originals. Photos inside documents, archives and SVG files are not
examined.
