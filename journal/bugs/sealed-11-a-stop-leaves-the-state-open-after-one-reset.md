# sealed-11: an orderly stop leaves the state open after one reset

Found by the model that tested the vault. One reset of a kept connection counted as the vault's failure, at which a stop gives up sealing.
It has the cause, the fix and the tests of [sealed-6](sealed-6-a-woken-phone-waits-on-a-dead-connection.md): a call now fails only once a new connection has.
