package consensus

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

const (
	// medianSpan is the number of blocks whose median time the next must pass.
	medianSpan = 11
	maxFuture  = blockchain.MaxTimeOffsetSeconds * time.Second
)

// ErrUnlinked says that a header does not follow the one before it.
var ErrUnlinked = errors.New("it does not follow the header before it")

// link is what later headers are checked against.
type link struct {
	hash       chainhash.Hash
	time, bits uint32
}

func linkOf(h *wire.BlockHeader) link { return link{h.BlockHash(), uint32(h.Timestamp.Unix()), h.Bits} }

// Headers is a run of consecutive headers that obey the network's rules. It takes 40 bytes for each. It is immutable,
// so a caller can build a branch, weigh it, and drop it.
type Headers struct {
	network *Network
	base    int32
	// before is the hash of the block below base.
	before chainhash.Hash
	links  []link
	// last has the newest headers whole, for Evidence.
	last []wire.BlockHeader
}

// Anchor returns the height from which to check a chain that is said to end at tip. It is the start of a difficulty
// period, and at least a whole period below the tip unless it is the genesis block.
func (n *Network) Anchor(tip int32) (int32, error) {
	if tip < n.MinHeight {
		return 0, fmt.Errorf("its chain ends at block %d, but %s is past %d; it may still be syncing", tip, n.Name, n.MinHeight)
	}
	return max(0, tip/n.Period()-1) * n.Period(), nil
}

// NewHeaders begins a run with the first header of a difficulty period. Nothing in a header proves its height: the
// caller takes that from a checkpoint, or confirms it with CheckHeight.
func (n *Network) NewHeaders(height int32, first *wire.BlockHeader) (*Headers, error) {
	switch {
	case height < 0 || height%n.Period() != 0:
		return nil, fmt.Errorf("height %d does not begin a difficulty period", height)
	case height == 0 && first.BlockHash() != *n.GenesisHash:
		return nil, invalid(0, errors.New("it is not the genesis block"))
	}
	if err := n.checkWork(first); err != nil {
		return nil, invalid(height, err)
	}
	return &Headers{network: n, base: height, before: first.PrevBlock, links: []link{linkOf(first)}}, nil
}

func invalid(height int32, cause error) error {
	return fmt.Errorf("the header at height %d is invalid: %w", height, cause)
}

func (n *Network) checkWork(header *wire.BlockHeader) error {
	if n.MaxTarget != nil && blockchain.CompactToBig(header.Bits).Cmp(n.MaxTarget) > 0 {
		return fmt.Errorf("its target, %08x, is far too easy for %s", header.Bits, n.Name)
	}
	return n.CheckProofOfWork(header)
}

// Base returns the height of the first header.
func (h *Headers) Base() int32 { return h.base }

// Height returns that of the last header.
func (h *Headers) Height() int32 { return h.base + int32(len(h.links)) - 1 }

// Time returns the date of the last header.
func (h *Headers) Time() time.Time { return time.Unix(int64(h.links[len(h.links)-1].time), 0) }

// Hash returns zero for a height outside the run.
func (h *Headers) Hash(height int32) chainhash.Hash {
	if height < h.base || height > h.Height() {
		return chainhash.Hash{}
	}
	return h.links[height-h.base].hash
}

// Extend returns the run that has these headers after the one at height fork, in place of any that h has there.
func (h *Headers) Extend(fork int32, headers []wire.BlockHeader, now time.Time) (*Headers, error) {
	if fork < h.base || fork > h.Height() {
		return nil, invalid(fork+1, ErrUnlinked)
	}
	next := *h
	next.last = h.lastAfter(fork, headers)
	next.links = slices.Grow(slices.Clip(h.links[:fork-h.base+1]), len(headers))
	for i := range headers {
		if err := next.checkNext(&headers[i], now); err != nil {
			return nil, invalid(next.Height()+1, err)
		}
		next.links = append(next.links, linkOf(&headers[i]))
	}
	return &next, nil
}

// ExtendAhead is Extend for a clock that may be slow by any time. A late date gains a forger only an easier target, so it takes
// headers from the future as long as none from there on has a target over a quarter easier.
func (h *Headers) ExtendAhead(fork int32, headers []wire.BlockHeader, now time.Time) (*Headers, error) {
	next, err := h.Extend(fork, headers, time.Unix(math.MaxUint32, 0))
	if err != nil {
		return nil, err
	}
	first := slices.IndexFunc(next.links, func(l link) bool { return l.after(now) })
	if first < 0 {
		return next, nil
	}
	easiest, period := blockchain.CompactToBig(next.links[first].bits), int(h.network.Period())
	easiest.Add(easiest, new(big.Int).Rsh(easiest, 2))
	for i := first - first%period + period; i < len(next.links); i += period {
		if blockchain.CompactToBig(next.links[i].bits).Cmp(easiest) > 0 {
			return nil, invalid(next.base+int32(first), errFuture(time.Unix(int64(next.links[first].time), 0)))
		}
	}
	return next, nil
}

// Ahead reports whether the last header is from the future.
func (h *Headers) Ahead(now time.Time) bool { return h.links[len(h.links)-1].after(now) }

func (l link) after(now time.Time) bool { return int64(l.time) > now.Add(maxFuture).Unix() }

func errFuture(dated time.Time) error {
	return fmt.Errorf("it is dated %s, which is in the future unless this machine's clock is wrong", dated.UTC().Format(time.RFC3339))
}

func (h *Headers) checkNext(header *wire.BlockHeader, now time.Time) error {
	switch bits := h.nextBits(); {
	case header.PrevBlock != h.Hash(h.Height()):
		return ErrUnlinked
	case header.Bits != bits:
		return fmt.Errorf("its target is %08x, and must be %08x", header.Bits, bits)
	case header.Timestamp.Unix() <= h.medianTime():
		return errors.New("it is dated no later than the median of the blocks before it")
	case linkOf(header).after(now):
		return errFuture(header.Timestamp)
	}
	return h.network.checkWork(header)
}

func (h *Headers) nextBits() uint32 {
	last, period := h.links[len(h.links)-1], int(h.network.Period())
	if len(h.links)%period != 0 {
		return last.bits
	}
	first := h.links[len(h.links)-period]
	return h.network.Retarget(last.bits, time.Duration(int64(last.time)-int64(first.time))*time.Second)
}

// medianTime is zero just after an anchor. The median of fewer blocks could be later than the true one.
func (h *Headers) medianTime() int64 {
	if len(h.links) < medianSpan && h.base > 0 {
		return 0
	}
	times := make([]uint32, 0, medianSpan)
	for _, l := range h.links[max(0, len(h.links)-medianSpan):] {
		times = append(times, l.time)
	}
	slices.Sort(times)
	return int64(times[len(times)/2])
}

// Prepend returns the run that begins one whole period earlier. Those headers need only link up, since all later work rests on them.
func (h *Headers) Prepend(period []wire.BlockHeader) (*Headers, error) {
	if len(period) != int(h.network.Period()) || h.base == 0 {
		return nil, fmt.Errorf("%d headers are not the period before height %d", len(period), h.base)
	}
	next := *h
	next.links = append(make([]link, len(period), len(period)+len(h.links)), h.links...)
	for i := len(period) - 1; i >= 0; i-- {
		next.links[i] = linkOf(&period[i])
		if next.links[i].hash != next.before {
			return nil, invalid(next.base, ErrUnlinked)
		}
		next.base, next.before = next.base-1, period[i].PrevBlock
	}
	return &next, nil
}

// CompareWork compares the work of two runs from the later of their bases on. That is their whole difference if they share a header.
func (h *Headers) CompareWork(other *Headers) int {
	from := min(h.Height(), other.Height())
	for from > max(h.base, other.base) && h.Hash(from) != other.Hash(from) {
		from--
	}
	return h.workFrom(from).Cmp(other.workFrom(from))
}

func (h *Headers) workFrom(height int32) *big.Int {
	work := new(big.Int)
	for _, l := range h.links[max(0, height-h.base):] {
		work.Add(work, blockchain.CalcWork(l.bits))
	}
	return work
}
