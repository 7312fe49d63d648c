# sealed-7: a phone that was in use could not be replaced

See [roll-4](roll-4-a-busy-old-phone-keeps-a-restore-out.md), which is the same bug.
