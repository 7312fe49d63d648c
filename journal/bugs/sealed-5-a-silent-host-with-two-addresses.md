# sealed-5: a silent host with two addresses kept the vault down

See [sealed-3](sealed-3-an-old-primary-stops-the-vault.md), which has the same fix.
