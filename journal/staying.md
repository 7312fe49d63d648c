# Leaving a settled payment until the next

## The problem

Half of a phone's commitments only remove a payment that is already settled. [Lingering](when-to-sign.md) merges those with the next payment's, but only in a stream.
