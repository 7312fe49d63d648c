package channels

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// A light phone finds a commitment of its lost self by our anchor, whose key changes with each splice. So once a phone's channel has used
// many keys, our backup with its peer says where to look.

type keyHint struct {
	Channel ln.ChannelID    `cbor:"1,keyasint"`
	Keys    onchain.KeyHint `cbor:"2,keyasint"`
}

// maxHinted is how many fit in a blob beside maxPointed.
const maxHinted = 50

func (c *custody) hintOf(id ln.ChannelID) (keys onchain.KeyHint) {
	if i := slices.IndexFunc(c.hints, func(h keyHint) bool { return h.Channel == id }); i >= 0 {
		keys = c.hints[i].Keys
	}
	return keys
}

// backUpKeys follows each advance of a channel. An old disk must not take a later hint back.
func (s *peerStorage) backUpKeys(e *Channel) {
	if s.Coordinator || !e.mayAddToBlob() {
		return
	}
	r, now := e.peer, channel.KeyHint(e.Channel)
	if held := r.custody.hintOf(e.ID); now.Locked <= held.Locked && now.Newest <= held.Newest {
		return
	}
	hints := append(slices.DeleteFunc(r.custody.hints, func(h keyHint) bool { return h.Channel == e.ID }), keyHint{e.ID, now})
	r.custody.hints = hints[max(0, len(hints)-maxHinted):]
	r.Conn().Out = append(r.Conn().Out, &lnwire.PeerStorage{Blob: s.sealBackups(r)})
}
