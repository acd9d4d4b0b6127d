# A device in a browser

The node already built for WebAssembly. What was missing was everything around it: a transport, a disk, a way for the page to
call it, and one owner among several tabs. Only the chosen options were built, so the others have reasons and no numbers.

## Calling the device

| Option | Outcome |
| --- | --- |
| Export each `DeviceNode` method | Some fifty routes' lookups, waits and conversions would exist a second time, and the page would need two clients |
| **Compile the `Device` handle and the axum router too** | The page changes in one module. The router, its OpenAPI tables and the routes are about 0.85 of the module's 4.8 MB of code |
| Answer `fetch` in the service worker | It cannot hold synchronous file handles, and is stopped when idle |

A `SharedWorker` cannot hold those handles either. So each tab starts a dedicated worker, and a Web Lock picks one. A request names
the worker that it is for, so that a successor never carries it out a second time.

## The disk

The store creates, renames and removes files synchronously, and a browser does that only asynchronously. One large file with an
allocator would not return freed space. A pool of open files with a table of names does, by truncation.

The first table was written to two files in turn. Damage to the newer copy would then have brought back old names, whose files
hold other data by then. Each change now writes both copies.

A graph's page fault unwinds, which WebAssembly cannot. A store of 30,000 posts trapped at every start, although the small tests
passed. With `panic = "abort"`, reads now always wait.

`localStorage` lost the app's configuration when the browser was killed, and the app then could not start offline. The Cache API
keeps it.

## The transport

The Noise session runs over any byte stream, so it runs inside a WebSocket, and a reverse proxy needs no trust. Relays tell a
WebSocket by its first byte, which spares operators a setting, and a URL convention spares the roster a new format. WebTransport
was not built, and reconnects have not been measured on the packet-level links.

## Size

With `opt-level = "z"`, fat LTO and optimized cryptography, the module had 4.9 MB before encryption: 1.81 MB with gzip and 1.33 MB
with Brotli. `core` and `alloc` instances are 1.5 MB of it, the device 0.7 and the store 0.4.
