package mail

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
)

func init() {
	keyspace.Declare(keyspace.MailCounters, new(counters))
	keyspace.Declare(keyspace.MailOverrides, new(overrides))
	keyspace.Declare(keyspace.MailLetters, new(bundle))
	keyspace.Declare(keyspace.HeldLetters, new(heldLetter))
	keyspace.Declare(keyspace.RelayMarks, new(Mark))
}

// EachStored visits the letters in a group's rows, for one who does not run it. Some may have been delivered, and some are a Stub.
func EachStored(rows group.Reader, visit func(body any)) {
	rows.Scan([]byte(keyspace.MailLetters), nil, func(_, value []byte) bool {
		for _, letter := range *codec.Stored[bundle](value) {
			body := readable(codec.Unpack(letter))
			for r, is := body.(*relayed); is; r, is = body.(*relayed) {
				body = readable(codec.Unpack(r.Received.Letter))
			}
			if _, heads := body.(*heading); !heads {
				visit(body)
			}
		}
		return true
	})
}
