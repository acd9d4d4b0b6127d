# How a command reaches the device

## Problem

The everyday commands must work whether or not the daemon runs, and the store admits one process. Written twice, once
against the library and once against HTTP, each command would have two behaviours to keep equal.

## Options

| Option | Outcome |
| --- | --- |
| Start a daemon in the background on first use | Not built. It leaves a process that the user did not ask for. |
| Serve the API on a loopback port in the command's own process | Not built. It has one transport, but fails where loopback is down, and `init` and `post` must need no network. |
| Call the HTTP router in process, and over a socket when a daemon runs | Chosen. `init` and `post` ran under `unshare -n`. |

A command first tries the store's lock, and reads `api.json` only if the lock is taken. The opposite order would send a
token to whatever listens on the port of a stale file.

Without a daemon, a command catches up before its work and uploads after it. On loopback with three relays, a debug
build on a busy machine took 20 to 35 ms for `post`, `log` or `status`, and `post` ended saved. With a 300,000-post
feed, a release build took 140 to 380 ms for the commands that load that feed's graph, and 20 ms through the daemon.
These are single runs.

## What went wrong

- `device invite` without a daemon exited as soon as it had signed the key. Without a relay it is the new device's only
  source, so that device had an identity and no feeds. It now stays until its traffic stops.
- A command that stands in for the daemon ends at a moment of its own, possibly halfway through another command. A short
  command now holds a shared lock on `api.json`; the server unlinks the file and waits for those locks.
- `sync` took "every feed is current and every own post is saved" for the end. That says nothing about other people's
  posts: after importing 5,000, it reported success with 244 uploaded. It now also waits until the relays have
  acknowledged every channel.
- The first version waited 1.5 s for a relay connection even when every relay had refused it. The status now says when
  the dialer has failed, and an offline `post` took 44 ms.
- A mailbox has no end marker, so `sync` cannot know that no request to join is on its way. With an open invite it waits
  one more second. An acknowledgement of `MailboxWatch` would make that exact.
