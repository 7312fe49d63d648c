package mail

import (
	"harborlane.example/spliced/internal/contract/keyspace"
)

func init() {
	keyspace.Declare(keyspace.MailCounters, new(counters))
	keyspace.Declare(keyspace.MailOverrides, new(overrides))
	keyspace.Declare(keyspace.MailLetters, new(bundle))
	keyspace.Declare(keyspace.HeldLetters, new(heldLetter))
	keyspace.Declare(keyspace.RelayMarks, new(Mark))
}
