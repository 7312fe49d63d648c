package onion

import (
	"crypto/hmac"
	"errors"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

const (
	// paddedSize hides which failure a return packet holds.
	paddedSize = 256
	// causeRecord is ours, and odd, so other implementations skip it.
	causeRecord = 41001
	// longestRoute is the most hops that fit in a payment's packet.
	longestRoute = 27
)

// Cause says why a temporary failure happened, which its Code does not.
type Cause uint8

// The causes. Zero gives none.
const (
	CausePaused Cause = iota + 1
	CauseOffline
	CauseBusy
	// CauseOther comes only with a price, and says that a cheaper route is out of use for some other passing reason.
	CauseOther
	// CauseGone comes only with UnknownNextPeer, and says that the peer is not merely offline.
	CauseGone
	// CauseRepeated comes only with IncorrectDetails, and says that the payee has been paid a keysend with the same ln.KeysendTag.
	CauseRepeated
	// CauseRecalled comes only with MPPTimeout, and asks for the part again, so that it joins those that wait to buy room.
	CauseRecalled
)

// Failure is why a hop turned a payment down. Each Code carries only the fields that BOLT 4 gives it.
type Failure struct {
	Code Code
	// Amount is in millisatoshis.
	Amount uint64
	// Height is the hop's block height for IncorrectDetails, and otherwise the expiry at fault.
	Height    uint32
	OnionHash [32]byte
	Cause     Cause
	// Update is optional even for the Codes that have room for it.
	Update *lnwire.ChannelUpdate
	// Price is what a trampoline asks for.
	Price ln.Policy
}

func (f *Failure) layout(c *lnwire.Coder) {
	c.U16((*uint16)(&f.Code))
	switch f.Code {
	case AmountBelowMinimum, FeeInsufficient, FinalIncorrectAmount:
		c.U64(&f.Amount)
	case IncorrectExpiry, FinalIncorrectExpiry:
		c.U32(&f.Height)
	case IncorrectDetails:
		c.U64(&f.Amount)
		c.U32(&f.Height)
	case ChannelDisabled:
		c.U16(new(uint16))
	case TrampolineFeeOrExpiry:
		c.Price(&f.Price)
	case InvalidPayload:
		c.BigSize(new(uint64))
		c.U16(new(uint16))
	}
	if f.Code.Malformed() {
		c.Fixed(f.OnionHash[:])
	}
	if f.Code&flagUpdate != 0 {
		var update []byte
		if f.Update != nil {
			update = lnwire.Encode(nil, f.Update)
		}
		c.Var(&update)
		if f.Update == nil && len(update) > 0 {
			m, _ := lnwire.Decode(update) // one that cannot be read is as good as none
			f.Update, _ = m.(*lnwire.ChannelUpdate)
		}
	}
	if c.Record(causeRecord, f.Cause != 0) {
		c.U8((*uint8)(&f.Cause))
	}
	// The Code is enough to act on, and a reader must put up with whatever follows its data.
	_, _ = c.Finish()
}

// Fail returns the reason for update_fail_htlc at the hop that turns a payment down.
func Fail(s Secret, f Failure) []byte {
	c := lnwire.NewWriter(nil)
	f.layout(c)
	return seal(s, c.Bytes())
}

func seal(s Secret, message []byte) []byte {
	padding := make([]byte, max(paddedSize-len(message), 0))
	c := lnwire.NewWriter(make([]byte, macSize, macSize+4+paddedSize))
	c.Var(&message)
	c.Var(&padding)
	reason := c.Bytes()
	sum := s.mac("um", reason[macSize:])
	copy(reason, sum[:])
	s.xor("ammag", reason)
	return reason
}

// Wrap returns the reason to pass upstream for one that came from downstream.
func Wrap(s Secret, reason []byte) []byte {
	reason = slices.Clone(reason)
	s.xor("ammag", reason)
	return reason
}

// Unwrap reads a reason at the payer, and says which hop, counted from 0, wrote it.
func Unwrap(secrets []Secret, reason []byte) (hop int, f Failure, err error) {
	if len(reason) < macSize {
		return 0, f, errors.New("the failure is too short")
	}
	reason = slices.Clone(reason)
	var body []byte
	// Always the same number of rounds, so that timing does not tell a hop its place on the route.
	for i := range max(longestRoute, len(secrets)) {
		var s Secret
		if i < len(secrets) {
			s = secrets[i]
		}
		s.xor("ammag", reason)
		sum := s.mac("um", reason[macSize:])
		if hmac.Equal(sum[:], reason[:macSize]) && i < len(secrets) && body == nil {
			hop, body = i, slices.Clone(reason[macSize:])
		}
	}
	var message []byte
	lnwire.NewReader(body).Var(&message)
	if len(message) < 2 {
		return 0, f, errors.New("no hop of the route wrote a failure that can be read")
	}
	f.layout(lnwire.NewReader(message))
	return hop, f, nil
}
