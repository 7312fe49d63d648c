# No caller takes a keeper from the others

## The problem

A phone cannot pay without its vault. Nine bugs ([latch-1](bugs/latch-1-strangers-that-read-no-answer-fill-a-vault.md) and its siblings) each let one caller take something that all share: the places for connections, the pool of PostgreSQL,
the memory for long frames, the queue of events, or a token's rate. One number, 8 connections for a key, stood in for three of those bounds. It bounded none of them well, and it cut off a hub's ninth machine.

## The rules

- **There is one way into a service,** `Server.inTurn`. A key has two turns, and all strangers share eight. A call is decoded only inside its turn.
- **When there is no room, whoever holds most gives way,** and otherwise the oldest (`sys/fair`). Strangers are told apart by address, and enrolled callers by key. The address server uses the same rule.
- **Within a key the newest wins,** since a phone whose network has changed cannot close its old connection.

## What was rejected, by reasoning

- **Cancelling a call when its connection closes.** pgx then closes the pooled connection, while its backend goes on waiting for the row. The caller of latch-2 would have made 120 new ones a second.
- **Refusing a key's third call.** A hub's machines put their marks at any time, and would have logged failures.
- **Pacing marks in the store.** Calls that run together read the same `PaidUntil`, so each turn would have had the whole rate.
- **Reserving a long frame's memory as its bytes come.** A caller can as well send all but the last byte.
- **`netutil.LimitListener`.** It makes the newcomer wait, so one silent client still holds every place until the timeouts end.
- **Limits by token.** An operator may give all its users one, and they would then share two turns.

## What is left

A token with over a hundred uses can still fill the memory for long frames. Strangers at thousands of addresses can still keep a full front from taking new connections.
