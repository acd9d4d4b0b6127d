# Child processes and ports in tests and the demo

## No child outlives its parent

The demo must leave no process behind, and a test run that is killed must not leave relays running.

| Option | Outcome |
| --- | --- |
| Kill on `Drop` alone | Nothing runs after SIGKILL. Kept for the ordinary case. |
| `PR_SET_PDEATHSIG` | Not built. It needs `unsafe`, is Linux only, and fires when the spawning *thread* exits, which test threads do. |
| Each child exits when its stdin closes | Not built. It adds a mode to the product, and a stopped child never notices. |
| One shell per harness that leads the children's process group, blocks on a pipe and then kills the group | Chosen. It costs one idle process. |

## Ports

A relay's address is in the signed roster, so it is chosen before the relay starts and must survive its restarts. Binding
port 0 and closing it would hand the port to the next outgoing connection of a parallel test.

The harness picks a random port below the ephemeral range, and holds the UDP port of the same number as a machine-wide
lock that the kernel releases. Three copies of the process tests ran side by side three times without a collision, and
`tangle cluster --relays 200` was ready in 4.3 s on a busy 32-core machine (one run).
