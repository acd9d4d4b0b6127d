# Who decides on a push notification

Residents learned of a reply only when they opened the app. Relays cannot read a post, and fan-out is their main cost. Alternatives without figures were not built.

| Option | Result |
| --- | --- |
| Homes wake every subscriber of a feed, and the service worker syncs and decides | It hides who is addressed. But it is one HTTPS request for each delivery, about a million a second in the city. Browsers also require a visible notification for each message |
| A recipient's tag in the post's clear header | It changes the post format, every member sees it, and each home would check each post |
| The author's device sends a wake to the recipient's homes | Chosen. It costs three small messages for each addressed person, and nothing for other posts. Relays learn who addresses whom, and authors on 90e0eba8 send none |

## Where subscriptions live

Mailboxes already replicate, repair and expire small values, also on relays of 90e0eba8. So a registration and a wake are mailbox messages, and the only new message is the notice between homes.

| Question | Options | Choice |
| --- | --- | --- |
| One registration for each device, or each person? | A closed phone cannot learn that the laptop has muted a feed, accepted a conversation or revoked a key | Each person. The subscriptions are in the feed list, so any device can write it |
| Which mailbox? | One from the identity would let a revoked device subscribe again, unless homes checked identity logs | The identity epoch's key, which signs the registration and changes with each revocation |
| Whose VAPID key? | A network-wide secret would have to reach 200 volunteers, and could never be replaced | One for each subscription, made by the page and sealed to the homes |
| Which home sends? | The first that is available may be an old release, or not allow that service | They take turns 2 s apart, and the sender tells the others |
