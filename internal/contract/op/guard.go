package op

// GuardStatus says whether a watchtower would punish a channel's peer.
type GuardStatus string

// The statuses. Each but the last names the first thing that is missing.
const (
	// NoTower is also that of a closed channel.
	NoTower GuardStatus = ""
	// GuardAwaitsPeer says that the peer's commitments have no branch for a tower.
	GuardAwaitsPeer GuardStatus = "awaits_peer"
	// GuardAwaitsSplice says that the funding has had commitments without one, which only a splice makes invalid.
	GuardAwaitsSplice GuardStatus = "awaits_splice"
	// GuardAwaitsTower says that the tower lacks something that it would need to save the channel, or could not act in time.
	GuardAwaitsTower GuardStatus = "awaits_tower"
	Guarded          GuardStatus = "guarded"
)
