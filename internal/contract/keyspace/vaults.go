package keyspace

// FormerVaults has those that have yet to hear that a phone has left them. Unlike the keys under Vault, it goes to the present one.
var FormerVaults = local("\xffformer vaults")
