package op

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
)

// Recover has a group whose disk is stale go back to work, and ask the peers of its old channels to close them.
// Any group answers with its Recovery, and one that is not halted does nothing else.
type Recover struct {
	// RetriesEnded says that no caller still retries a key from before the restore. A shard takes that whether it is halted or not.
	RetriesEnded bool `cbor:"1,keyasint,omitzero"`
}

// GetRecovery asks one group for its Recovery.
type GetRecovery struct{}

// Recovery says what is left of a restore from a stale backup.
type Recovery struct {
	// Halted says that the node waits for Recover.
	Halted bool `cbor:"1,keyasint,omitzero"`
	// Channels counts the stale ones whose closes have yet to be mined, and Balance is our share of them as the disk has it.
	Channels int    `cbor:"2,keyasint,omitzero"`
	Balance  ln.Sat `cbor:"3,keyasint,omitzero"`
	// Forgetful says that the shard which answers was restored so lately that a missing record proves nothing.
	Forgetful bool `cbor:"4,keyasint,omitzero"`
	// Unconfirmed says that a wallet has resumed from its vault's open state, and that a peer has yet to confirm that.
	Unconfirmed bool `cbor:"5,keyasint,omitzero"`
	// AwaitsRetries says that a new key needs a history, until a Recover with RetriesEnded.
	AwaitsRetries bool `cbor:"6,keyasint,omitzero"`
}

// ErrChannelForgotten answers a splice of a channel that a restored node lacks.
var ErrChannelForgotten = Errorf(OutcomeUnknown,
	"the node has no such open channel, but was restored from a stale backup, and may have carried out this request in the records that it has lost")

// Add adds another group's, apart from Forgetful.
func (r *Recovery) Add(o *Recovery) {
	r.Halted, r.Unconfirmed = r.Halted || o.Halted, r.Unconfirmed || o.Unconfirmed
	r.AwaitsRetries = r.AwaitsRetries || o.AwaitsRetries
	r.Channels += o.Channels
	r.Balance += o.Balance
}

func init() { codec.Register(codec.Messages{290: &Recover{}, 291: &GetRecovery{}, 292: &Recovery{}}) }

// ErrDoubtedKey refuses a key that may be a retry from before a loss of records.
var ErrDoubtedKey = Errorf(OutcomeUnknown,
	"the node has been restored or overridden, and the records that it has lost may have paid this key. Give a new payment a new key, and send a history with it "+
		"until `spliced recover --retries-ended` has been run")
