# The device's components and errors

`DeviceNode` had 224 methods that all reached every field. Following a feed called into key notices, which called into
subscriptions, which read the feed list. No part could be tested alone.

## Components

| Option | Result |
| --- | --- |
| Each component returns actions, signing included | Not built. Signing returns IDs and errors that the caller needs at once, so every operation would become a state machine |
| Components behind `Rc<RefCell<_>>` | Not built. It keeps the cycles, and moves their check to run time |
| One `Context` that knows no component, with queued outputs and one router | Chosen. The borrow checker rejects a cycle |

The price is that a public method must call `propagate_changes` after it has signed. Forgetting it delays the reactions
until the next flush, which still precedes the commit.

## One crate or two

A second crate for the native driver would show the boundary in the directory listing. It would also make public every
method that only the driver calls, and change embedders' imports. The driver is compiled for Unix only instead, and CI
builds the rest for WebAssembly, which fails on any use of Tokio, `tangle-net` or the system's randomness.

## Errors

Errors were a category and an English sentence, some with a command in it, so the page could not translate them. One flat
enum would have about a hundred variants. Each area now has its own, and a macro gives every variant a category, a cause
code and its parameters. The codes are written out, so renaming a variant cannot change the API.
