# sealed-13: after a failover no phone was asked to seal

See [sealed-3](sealed-3-an-old-primary-stops-the-vault.md), which has the same fix.
