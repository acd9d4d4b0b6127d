# Requests for receipts that do not repeat

## Problem

Two loads collapsed without any fault: [a burst of posts](bugs/post-burst-collapses-saves.md), and
[devices that return together](bugs/returning-devices-collapse-saves.md). In both, a late save caused further work, which made
other saves late. A device repeats its requests every second, and devices of 5e1c89f8 always will. Each repetition had these costs:

| Where | Cost |
| --- | --- |
| Gateway | Three messages of 64 bytes, at least every 4 s, also into a full peer queue |
| Home | A lookup, which opens the graph if that was closed. A signature if it has the post |
| Gateway, each tick | A pass over all saves and all held receipts. After 15 s it forgot a save, and dropped every receipt that named it |

## Options

| Option | Verdict |
| --- | --- |
| Devices back off | Not built. It helps no fleet with released devices, and a device uses its repetitions to find stalled uploads |
| The gateway doubles its interval | Not built. It needs no new message, but a home forgets a request after 7.5 to 15 s, and finds a late body only by a repetition |
| A lease that the home ends with a message | Not built. Each renewal is still a lookup, so the work grows with the delay |
| A watch that lasts until its answer, or until the gateway ends it | Kept |
| The gateway sends a held receipt again if the device repeats after the answer | Not built. The audit asks whether the relays still have the post, and a shared receipt may name other tangles. Such a request starts a new watch |

## Design

The home's answer says whether it keeps the watch. It does while its stamp is not that of a complete acting store, or while the
receipt covers only headers. A complete store in an earlier interval does not know that its partner signed in a later one, so the
gateway renews that watch with the partner's first view. That replaced the home's list of recent stamps, and the gateway's requests in each tick.

A held receipt is stored with one save that blocks it, and moves on when that is released. So an answer visits only the saves that it names.

Some states end without any one event: a probe's answer expires, an exclusion is no longer expected, a transfer stalls. Each tick therefore
visits 4,096 saves at the gateway and 256 blocked requests at the home, in turn. That is all of them in a healthy fleet, and a constant
rate of work under overload. With a full table, a save notices a change of the fleet only after 6 s.

The gateway now keeps state before any home has answered, so made-up IDs can fill its table. Each session keeps 8 entries even then.

A home still opens a closed graph once for a new watch, since the store has no index of post IDs outside it.

## Results

Each cell is one run on a busy machine, unless it says otherwise. The figures of 5e1c89f8 are those of the bugs' reports.

| Load | 5e1c89f8 | Watches |
| --- | --- | --- |
| 160,000 posts in 20 s, five relays on one core | Over 70% incomplete after 170 s; 950 MB | All saved within 57 s, delivered within 70 s; 382 MB; no refusal |
| 71,100 feeds with one post each, at once | A third unsaved after 60 s | 23 s, and 61 CPU-seconds |
| Virtual time: a save that takes 0.2 s, and one that takes 23 s | | One request to each home in both |
