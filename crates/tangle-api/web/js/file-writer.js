// The worker that replaces the content of a file in the origin's private file system. Only a worker can sync one.

self.onmessage = async ({ data: { directoryName, name, content }, ports: [port] }) => {
  try {
    const directory = await (
      await navigator.storage.getDirectory()
    ).getDirectoryHandle(directoryName, { create: true });
    /** @type {any} The page's type library lacks the methods of workers. */
    const file = await directory.getFileHandle(name, { create: true });
    const handle = await file.createSyncAccessHandle();
    try {
      handle.truncate(0);
      const byteCount = content.byteLength && handle.write(content, { at: 0 });
      if (byteCount !== content.byteLength) throw new Error(`wrote ${byteCount} of ${content.byteLength} bytes`);
      handle.flush();
    } finally {
      handle.close();
    }
    port.postMessage(null);
  } catch (error) {
    port.postMessage(`cannot write ${directoryName}/${name}: ${error}`);
  }
};
