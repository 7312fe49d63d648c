package tower

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/token"
)

const (
	// margin is how far past a channel's newest number commitments still match, since a phone does not report each one.
	margin = 1 << 20
	// A silent channel is dropped after a year, by both the blocks and the clock. Blocks race while a Bitcoin node syncs, and a clock can be wrong.
	keepBlocks = 52_560
	keepFor    = 365 * 24 * time.Hour
	// prunedPerBlock goes through a million channels in a week.
	prunedPerBlock = 1024
	// UpdateEvery is the mean time between a channel's Updates, and updateBurst how far they may run ahead of that.
	UpdateEvery = 100 * time.Millisecond
	updateBurst = 30 * time.Second
)

// channel is what the tower keeps for one caller.
type channel struct {
	Terms `cbor:"1,keyasint"`
	// Key is the public key of Terms.Secret.
	Key     curve.Point       `cbor:"2,keyasint"`
	Revoked bolt3.Revocations `cbor:"3,keyasint"`
	// Reach is above every number that matches.
	Reach  uint64         `cbor:"4,keyasint"`
	Claims []storedClaims `cbor:"5,keyasint,omitempty"`
	// Token is the name under which it enrolled.
	Token string `cbor:"6,keyasint"`
	// HeardAt is the height of the last Update.
	HeardAt int32 `cbor:"7,keyasint"`
	// PaidUntil is the Unix time in nanoseconds up to which its Updates have used their quota.
	PaidUntil int64 `cbor:"8,keyasint"`
	// Gift is the last that the sponsor has made.
	Gift gift `cbor:"9,keyasint,omitzero"`
	// Since is the lowest that the progress has had since its enrolment.
	Since int32 `cbor:"10,keyasint,omitzero"`

	id curve.Point
}

// tokenUse is shared by the tokens of one name.
type tokenUse struct {
	Channels uint32 `cbor:"1,keyasint"`
	// Budget is the highest that any of them has had, and Given is what the sponsor has taken from it.
	Budget ln.Sat `cbor:"2,keyasint,omitzero"`
	Given  ln.Sat `cbor:"3,keyasint,omitzero"`
}

// channel returns nil for one that is not registered.
func (t *Tower) channel(id curve.Point) *channel {
	c := &channel{id: id}
	if !t.load(channelKey(id), c) {
		return nil
	}
	return c
}

// Update answers a caller. Any error is a *link.Refusal, and nothing has then been written.
func (t *Tower) Update(caller curve.Point, u *Update) (*Report, error) {
	if err := u.check(); err != nil {
		return nil, err
	}
	c := t.channel(caller)
	if c == nil {
		var err error
		if c, err = t.register(caller, u.Register); err != nil {
			return nil, err
		}
	}
	if err := c.pace(t.Now()); err != nil {
		return nil, err
	}
	c.Since = min(c.Since, t.progress.Since) // The tower may have adopted a Past.
	report := &Report{Height: t.height(), Since: c.Since, TakesCoins: true}
	switch {
	case u.Revoked.Extends(&c.Revoked):
		claims, fits := mergeClaims(c.Claims, u.Claims, u.Revoked.Count())
		if !fits {
			claims, _ = mergeClaims(c.Claims, nil, u.Revoked.Count())
		}
		c.Claims, c.Revoked, report.Full = claims, u.Revoked, !fits
		t.extendReach(c, max(u.Newest, c.Revoked.Count()))
	case c.Revoked.Extends(&u.Revoked):
		report.Newer = &c.Revoked
	default:
		return nil, link.Invalid.Errorf("the secrets do not fit those that the tower has for this channel")
	}
	c.HeardAt = t.height()
	t.sponsor(c, u.Shortfall)
	t.Rows.Put(channelKey(caller), encode(c))
	report.Sightings = t.review(c)
	return report, nil
}

func (u *Update) check() error {
	var size int
	for _, sealed := range u.Claims {
		size += sealed.Size()
	}
	switch {
	case size > MaxClaimBytes:
		return link.OverQuota.Errorf("a channel may have %d bytes of claims", MaxClaimBytes)
	case u.Newest >= MaxCommitments || u.Revoked.Count() >= MaxCommitments:
		return link.Invalid.Errorf("a channel may have %d commitments", uint64(MaxCommitments))
	case !u.Revoked.Extends(new(bolt3.Revocations)):
		return link.Invalid.Errorf("the secrets are no shachain")
	}
	return nil
}

func (t *Tower) register(caller curve.Point, r *Registration) (*channel, error) {
	if r == nil {
		return nil, link.NotEnrolled.Errorf("the tower does not know this channel")
	}
	allowed, err := t.Tokens.Check(r.Token, t.Now())
	if err != nil {
		return nil, err
	}
	var use tokenUse
	if t.load(tokenKey(allowed.Name), &use); use.Channels >= allowed.Uses {
		return nil, token.ErrUsedUp
	}
	c := &channel{Terms: r.Terms, Key: curve.Public(r.Secret), Token: allowed.Name, Since: t.progress.Since, id: caller}
	if !curve.Valid(c.Key) || c.Mask > bolt3.MaxNumber || !txscript.IsWitnessProgram(c.Payout) {
		return nil, link.Invalid.Errorf("a channel needs a valid key, a mask of 48 bits and a segwit payout script")
	}
	use.Channels, use.Budget = use.Channels+1, max(use.Budget, allowed.Budget)
	t.Rows.Put(tokenKey(allowed.Name), encode(&use))
	return c, nil
}

func (c *channel) pace(now time.Time) error {
	ahead := max(0, time.Duration(c.PaidUntil-now.UnixNano()))
	if ahead > 2*updateBurst { // A clock was wrong, which must not lock the channel out.
		ahead = 0
	}
	if ahead > updateBurst {
		return link.Busy.Errorf("the channel is updated more than once in %v", UpdateEvery)
	}
	c.PaidUntil = now.Add(ahead + UpdateEvery).UnixNano()
	return nil
}

// extendReach rewrites the index only once in half a margin.
func (t *Tower) extendReach(c *channel, newest uint64) {
	if newest+margin/2 < c.Reach {
		return
	}
	if c.Reach > 0 {
		t.Rows.Delete(c.indexKey())
	}
	c.Reach = min(newest+margin, MaxCommitments)
	t.Rows.Put(c.indexKey(), binary.BigEndian.AppendUint64(nil, c.Reach))
}

// prune drops the channels of the next slice that have long been silent, unless a commitment of theirs has an unspent output.
func (t *Tower) prune() {
	var silent []*channel
	from, left, now := t.progress.PruneFrom, prunedPerBlock, t.Now()
	t.progress.PruneFrom = nil
	t.Rows.Scan([]byte{channelRow}, from, func(key, value []byte) bool {
		if left--; left < 0 {
			t.progress.PruneFrom = bytes.Clone(key)
			return false
		}
		c := &channel{id: curve.Point(key[1:])}
		if decode(key, value, c); t.height()-c.HeardAt >= keepBlocks && now.Sub(time.Unix(0, c.PaidUntil)) >= keepFor && len(t.suspectsOf(c)) == 0 {
			silent = append(silent, c)
		}
		return true
	})
	for _, c := range silent {
		var use tokenUse
		t.load(tokenKey(c.Token), &use)
		use.Channels--
		t.Rows.Put(tokenKey(c.Token), encode(&use))
		t.Rows.Delete(c.indexKey())
		t.Rows.Delete(channelKey(c.id))
	}
}
