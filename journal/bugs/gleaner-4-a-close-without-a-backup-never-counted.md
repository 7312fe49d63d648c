# gleaner-4: a balance said that a swept close had not confirmed

**Found by** the model that followed up the earlier testers' leads.

**How it showed.** A phone was restored from its seed, and lnd closed their channel. Until a restart, `incomplete` said that the peer's commitment had not confirmed.

**Cause.** lnd gives back no backup, so the stand-in never learned its peer, and that peer's count of open channels was not lowered.

**Fix** (`shard/displaced.go`). The peer has named the channel's id, and the close's funding gives that id. Cooperative closes were counted so already.

**Test.** `TestACloseEndsTheWaitForAPeerThatKeepsNoBackup`. **Cost.** None. A spliced channel's funding does not give its id, but peers that splice keep backups.
