# The time by majority

## The problem

A device added the difference between its gateway's clock and its own to every timestamp. One wrong clock therefore decided.
A gateway that was 30 days ahead moved all of its devices' posts. A device that connected 30 days behind and was then set
right kept adding 30 days, and deleted its open invites as expired. A relay whose clock stepped forward deleted its mailboxes.

## Options

Only the chosen ones were built; `tangle-device/tests/device/clocks.rs` and `invites/clocks.rs` test them.

| Question | Option | Result |
| --- | --- | --- |
| Who counts the votes? | The device asks three relays | Two more handshakes for each device. |
| | Relays exchange their clocks, and the gateway sends the median | Chosen: one message to each other relay every 10 minutes, and one in the first flight to a device. A lying gateway can still mislead its devices. |
| Two relays disagree | One median | It is the wrong clock half of the time. |
| | The lower and the upper median | Chosen. The device clamps its own clock to them, which is the median of all three. |
| How is the result kept? | As an offset to the wall clock | The original fault: the offset outlives the error. |
| | Against the monotonic clock, which counts suspension | Chosen. A step of the wall clock changes nothing. |
| After a restart, offline | Always apply the stored offset | Dates posts in the future if the clock was set right meanwhile, and their descendants inherit that in the display order. |
| | The earliest reading, with or without the offset, that is not before the last known time | Chosen. It errs only towards the past, and only after the device has been away for longer than its clock's error. |

Deleting an invite or a mailbox message, and giving up a request, wait for a time that a second clock confirms. With one
device and one relay, or with no relay, there is no majority: the relay's clock, or else the device's own, decides.
