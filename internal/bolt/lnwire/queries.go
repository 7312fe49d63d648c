package lnwire

import (
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
)

// Bits of a flag of QueryShortChannelIDs. The next bit after WantUpdate and WantNode stands for the second node.
const (
	WantAnnouncement uint64 = 1 << 0
	WantUpdate       uint64 = 1 << 1
	WantNode         uint64 = 1 << 3
	WantEverything   uint64 = 1<<5 - 1
)

// QueryShortChannelIDs asks for the gossip of some channels.
type QueryShortChannelIDs struct {
	Chain    chainhash.Hash
	ShortIDs []ln.ShortID
	Flags    []uint64 // one for each id, or nil for everything
	Extension
}

func (m *QueryShortChannelIDs) layout(c *Coder) {
	c.Fixed(m.Chain[:])
	shortIDs(c, &m.ShortIDs)
	if listRecord(c, 1, &m.Flags) {
		plainEncoding(c)
		UntilEnd(c, &m.Flags, (*Coder).BigSize)
	}
}

// ReplyShortChannelIDsEnd follows the gossip that answers a QueryShortChannelIDs.
type ReplyShortChannelIDsEnd struct {
	Chain           chainhash.Hash
	FullInformation bool
	Extension
}

func (m *ReplyShortChannelIDsEnd) layout(c *Coder) {
	c.Fixed(m.Chain[:])
	c.Bool(&m.FullInformation)
}

// Bits of QueryChannelRange's Options.
const (
	WantTimestamps uint64 = 1 << iota
	WantChecksums
)

// QueryChannelRange asks which channels were funded in a range of blocks.
type QueryChannelRange struct {
	Chain      chainhash.Hash
	FirstBlock uint32
	Blocks     uint32
	Options    *uint64
	Extension
}

func (m *QueryChannelRange) layout(c *Coder) {
	c.Fixed(m.Chain[:])
	c.U32(&m.FirstBlock)
	c.U32(&m.Blocks)
	if Optional(c, 1, &m.Options) {
		c.BigSize(m.Options)
	}
}

// ReplyChannelRange is one of the answers to a QueryChannelRange.
type ReplyChannelRange struct {
	Chain      chainhash.Hash
	FirstBlock uint32
	Blocks     uint32
	Complete   bool
	ShortIDs   []ln.ShortID
	// Timestamps and Checksums describe the two updates of each channel, if they were asked for.
	Timestamps, Checksums [][2]uint32
	Extension
}

func (m *ReplyChannelRange) layout(c *Coder) {
	c.Fixed(m.Chain[:])
	c.U32(&m.FirstBlock)
	c.U32(&m.Blocks)
	c.Bool(&m.Complete)
	shortIDs(c, &m.ShortIDs)
	if listRecord(c, 1, &m.Timestamps) {
		plainEncoding(c)
		UntilEnd(c, &m.Timestamps, numberPair)
	}
	if listRecord(c, 3, &m.Checksums) {
		UntilEnd(c, &m.Checksums, numberPair)
	}
}

// GossipTimestampFilter asks for all gossip, past and future, with a timestamp in a range.
type GossipTimestampFilter struct {
	Chain        chainhash.Hash
	First, Range uint32
	Extension
}

func (m *GossipTimestampFilter) layout(c *Coder) {
	c.Fixed(m.Chain[:])
	c.U32(&m.First)
	c.U32(&m.Range)
}

// Covers reports whether the filter asks for a timestamp.
func (m *GossipTimestampFilter) Covers(timestamp uint32) bool {
	return timestamp >= m.First && timestamp-m.First < m.Range
}

func numberPair(c *Coder, pair *[2]uint32) {
	c.U32(&pair[0])
	c.U32(&pair[1])
}

// listRecord is Record for a list that is nil when absent, and may be present but empty.
func listRecord[T any](c *Coder, t uint64, list *[]T) bool {
	present := c.Record(t, *list != nil)
	if present && c.reading {
		*list = []T{}
	}
	return present
}

// plainEncoding codes the byte before an encoded array. The only other encoding was zlib, which BOLT 7 now forbids.
func plainEncoding(c *Coder) {
	var encoding uint8
	c.U8(&encoding)
	if encoding != 0 {
		c.Fail(fmt.Errorf("encoding %d is not allowed", encoding))
	}
}

func shortIDs(c *Coder, ids *[]ln.ShortID) {
	size := uint16(1 + 8*len(*ids))
	c.U16(&size)
	plainEncoding(c)
	switch {
	case !c.reading || size == 1:
	case size%8 != 1:
		c.Fail(errors.New("encoded_short_ids is not a whole number of ids"))
	case int(size)-1 > len(c.buf):
		c.Fail(errShort)
	default:
		*ids = make([]ln.ShortID, size/8)
	}
	for i := range *ids {
		c.ShortID(&(*ids)[i])
	}
}
