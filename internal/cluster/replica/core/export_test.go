package core

import (
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/cluster/replica/core/quorum"
	"harborlane.example/spliced/internal/cluster/replica/core/rejoin"
)

type RaftMessage = raftMessage

const (
	AppendRequest  = appendRequest
	PreVoteRequest = preVoteRequest
	VoteReply      = voteReply
)

// VoteRequest is that of a replica with some status, for a term. Its stamp is the first membership.
func VoteRequest(s Status, term uint64, invited bool) []byte {
	m := raftMessage{Kind: voteRequest, Term: term, At: position{Term: s.Term, Index: s.Last}, Invited: invited}
	return m.appendPacket(nil, s.ID, FirstMembership(s.ID, 3))
}

// UnpackRaft returns nil for any other kind of packet.
func UnpackRaft(packet []byte) *raftMessage {
	m := new(raftMessage)
	body, stamp := quorum.CutStamp(packet[min(packetHead, len(packet)):])
	if packetKind(packet[0]) != raftPacket || stamp == nil || m.unpack(body) != nil {
		return nil
	}
	return m
}

func (m *raftMessage) Is(kind messageKind) bool { return m != nil && m.Kind == kind }

// ChangesMembership reports whether a packet has a well-formed stamp of a later membership than the first.
func ChangesMembership(packet []byte) bool {
	if kind := packetKind(packet[0]); kind == messagePacket || kind == callPacket || kind == answerPacket || len(packet) < packetHead+quorum.MinStampBytes {
		return false
	}
	_, stamp := quorum.CutStamp(packet[packetHead:])
	membership, err := quorum.Decode(stamp)
	return err == nil && membership.Epoch > 0
}

func IsCall(packet []byte) bool { return packetKind(packet[0]) == callPacket }

// SamplePackets returns a packet of each kind for the first group. The Raft one is cut short.
func SamplePackets(body []byte) [][]byte {
	var id GroupID
	stamp := FirstMembership(id, 3).AppendTo
	return [][]byte{
		stamp(append(appendHead(nil, raftPacket, id), 0x08)),
		slices.Concat(appendHead(nil, messagePacket, id), []byte{0, 0}, body),
		pack(callPacket, id, &exchange{Life: 1, Term: 2, ID: 1, Body: body}),
		pack(answerPacket, id, &exchange{ID: 1, Body: body}),
		stamp(pack(noticePacket, id, &notice{Term: 2, Floor: 1})),
		stamp(pack(behindPacket, id, &behind{Term: 2, Base: position{Term: 2, Index: 9}})),
		stamp(pack(pollPacket, id, &rejoin.Question{Nonce: 1})),
		stamp(pack(reportPacket, id, &rejoin.Report{Nonce: 1, Term: 2})),
		stamp(pack(fetchPacket, id, &fetch{Nonce: 1, Last: position{Term: 2, Index: 1}})),
		stamp(pack(piecePacket, id, &piece{Nonce: 1, Entries: []entry{{Term: 2}}, Final: true})),
		stamp(pack(wishPacket, id, &Wish{Kind: MoveLead, To: 1})),
	}
}

// LogBytes is what all groups hold in memory.
func (c *Core) LogBytes() (bytes int) {
	for _, r := range c.groups {
		bytes += r.log.bytes
	}
	return bytes
}

// Fetched returns the number of the piece of a long copy that a packet asks for, or -1.
func Fetched(packet []byte) int {
	var f fetch
	if packetKind(packet[0]) != fetchPacket || codec.Unmarshal(packet[packetHead:len(packet)-quorum.MinStampBytes], &f) != nil || f.Brief || f.Hold {
		return -1
	}
	return f.Piece
}

// StampEpoch returns the epoch on a packet of Raft or a notice, and otherwise zero.
func StampEpoch(packet []byte) uint32 {
	if kind := packetKind(packet[0]); kind != raftPacket && kind != noticePacket {
		return 0
	}
	return quorum.StampEpoch(packet[len(packet)-quorum.MinStampBytes:])
}

func IsHistoryPiece(packet []byte) bool { return packetKind(packet[0]) == historyPiecePacket }

func IsHistoryRequest(packet []byte) bool { return packetKind(packet[0]) == historyRequestPacket }
