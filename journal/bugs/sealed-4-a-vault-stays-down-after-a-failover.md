# sealed-4: the vault stayed down if the primary first lost its standbys

See [sealed-3](sealed-3-an-old-primary-stops-the-vault.md), which has the same fix.
