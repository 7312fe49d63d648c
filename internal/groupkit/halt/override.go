package halt

import (
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// ForgetfulFor is how long after a restore or an override a missing record is not taken to mean that nothing happened.
const ForgetfulFor = 30 * 24 * time.Hour

// Override is a group's last one, or zero. It may have lost nothing, so it changes no row. But a record that is missing proves nothing after one.
type Override struct {
	At time.Time `cbor:"1,keyasint,omitzero"`
	// Retried says that callers may still retry keys that only the lost records had.
	Retried bool `cbor:"2,keyasint,omitzero"`
}

func init() {
	keyspace.Declare(keyspace.LastOverride, new(Override))
	keyspace.DeclareMerger(keyspace.LastOverride, keyspace.MergerOf((*Override).merge))
}

// Overruled reports, once, that the operator has overridden the group's wait since its last start, and stores that Override.
// A shard never reads the control group's count.
func Overruled(env group.Env) bool {
	if env.Overrulings() == 0 || !(Gate{store: env}).enter(keyspace.Overrulings, uint64(env.Overrulings())) {
		return false
	}
	(&Override{At: env.Now(), Retried: format.Has(format.RetriesAfterOverrides)}).save(env)
	return true
}

// LastOverride follows Overruled.
func LastOverride(env group.Env) *Override {
	if data := env.Get([]byte(keyspace.LastOverride)); data != nil {
		return codec.Stored[Override](data)
	}
	return &Override{}
}

// Recent reports whether a missing record may be one that it has lost.
func (o *Override) Recent(env group.Env) bool {
	return !o.At.IsZero() && env.Now().Sub(o.At).Abs() < ForgetfulFor
}

// AwaitsRetries reports whether a key that the group lacks may be one that the lost records had paid.
func (o *Override) AwaitsRetries(env group.Env) bool { return o.Retried && o.Recent(env) }

// EndRetries takes the word that no caller still retries such a key.
func (o *Override) EndRetries(env group.Env) {
	if o.Retried {
		o.Retried = false
		o.save(env)
	}
}

func (o *Override) save(env group.Env) { env.Put([]byte(keyspace.LastOverride), codec.Marshal(o)) }

func (o *Override) merge(other *Override) error {
	if other.At.After(o.At) {
		o.At = other.At
	}
	o.Retried = o.Retried || other.Retried
	return nil
}
