# sealed-10: a vault that was left twice was never told

See [roll-6](roll-6-a-second-move-forgets-the-first-vault.md), which has the same cause and fix.
