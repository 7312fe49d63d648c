package core

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/cluster/replica/core/quorum"
	"harborlane.example/spliced/internal/contract/group"
)

// A packet is its kind, its group, and a body, which is CBOR unless every payment sends it.
// Those between replicas end with the sender's membership.
type packetKind byte

const packetHead = 7

const (
	raftPacket           packetKind = iota + 1 // raftMessage
	messagePacket                              // see appendLetter
	callPacket                                 // exchange
	answerPacket                               // exchange
	noticePacket                               // notice
	behindPacket                               // behind
	pollPacket                                 // question
	reportPacket                               // report
	fetchPacket                                // fetch
	piecePacket                                // piece
	wishPacket                                 // Wish
	keepalivePacket                            // nothing
	digestPacket                               // digestAt
	historyRequestPacket                       // historyRequest
	historyPiecePacket                         // historyPiece
)

// exchange is a call, or its answer. An answer has no Life or Term, and without a Body it says that
// the call will not be served under that ID.
type exchange struct {
	_              struct{} `cbor:",toarray"`
	Life, Term, ID uint64
	Body           []byte
}

func appendHead(data []byte, kind packetKind, id GroupID) []byte {
	data = binary.BigEndian.AppendUint32(append(data, byte(kind)), id.Node)
	return binary.BigEndian.AppendUint16(data, uint16(id.Index))
}

func pack(kind packetKind, id GroupID, body any) []byte {
	encoded := codec.Marshal(body)
	return append(appendHead(make([]byte, 0, packetHead+len(encoded)+quorum.MaxStampBytes), kind, id), encoded...)
}

// appendLetter appends the packet of a message between groups: its sender u16, and the message.
func appendLetter(data []byte, to GroupID, from group.Index, message any) []byte {
	return codec.AppendPacked(binary.BigEndian.AppendUint16(appendHead(data, messagePacket, to), uint16(from)), message)
}

// PacketGroup returns the group that a packet is for.
func PacketGroup(packet []byte) (id GroupID, ok bool) {
	if len(packet) < packetHead {
		return id, false
	}
	return GroupID{binary.BigEndian.Uint32(packet[1:]), group.Index(binary.BigEndian.Uint16(packet[5:]))}, true
}

// ForApp reports whether only an App's Step can act on a packet, so that it need not end a rest.
func ForApp(packet []byte) bool { return packetKind(packet[0]) == messagePacket }

// Pressing reports whether a packet must leave at once. Letters and notices go to every machine, so they may gather.
func Pressing(packet []byte) bool { return !ForApp(packet) && packetKind(packet[0]) != noticePacket }

// Prompt reports whether a packet should overtake records on a full link: all that Raft says but those, and the letters, whose
// own records are already committed. It takes any bytes.
func Prompt(packet []byte) bool {
	if _, ok := PacketGroup(packet); !ok {
		return false
	}
	if packetKind(packet[0]) == raftPacket {
		return len(packet) > packetHead && messageKind(packet[packetHead]) != appendRequest
	}
	return slices.Contains([]packetKind{messagePacket, keepalivePacket, noticePacket, pollPacket, reportPacket}, packetKind(packet[0]))
}

// Bulk reports whether a packet is a piece of a copy, which may wait for all others. It takes any bytes.
func Bulk(packet []byte) bool {
	return len(packet) > 0 && (packetKind(packet[0]) == piecePacket || packetKind(packet[0]) == historyPiecePacket)
}

func (r *replica) send(machine int, kind packetKind, body any) {
	r.core.outbox.add(machine, pack(kind, r.id, body))
}

func (s *raftGroup) tell(machine int, kind packetKind, body any) {
	s.core.outbox.add(machine, s.membership.AppendTo(pack(kind, s.id, body)))
}

// Receive takes a packet from another machine. It keeps nothing of it.
func (c *Core) Receive(from int, packet []byte) {
	id, ok := PacketGroup(packet)
	r := c.groups[id]
	if !ok || r == nil || r.start == nil {
		return
	}
	if r.isAway() && !ForApp(packet) {
		kept := slices.Clone(packet)
		r.putOff(func() { c.Receive(from, kept) })
		return
	}
	if err := r.receive(from, packetKind(packet[0]), packet[packetHead:]); err != nil {
		c.Log.Error("dropped a bad packet", "machine", from, "group", id, "error", err)
	}
}

func handle[T any](from int, body []byte, handler func(from int, body *T) error) error {
	decoded := new(T)
	if err := codec.Unmarshal(body, decoded); err != nil {
		return err
	}
	return handler(from, decoded)
}

func (r *replica) receive(from int, kind packetKind, body []byte) error {
	switch kind {
	case messagePacket:
		return r.onLetter(body)
	case callPacket:
		return handle(from, body, r.onCall)
	case answerPacket:
		return handle(from, body, r.onAnswer)
	case keepalivePacket:
		if r.raft != nil {
			r.raft.noteSpoken(from)
			r.raft.onKeepalive(from)
		}
		return nil
	}
	body, stamp := quorum.CutStamp(body)
	if r.raft == nil || stamp == nil {
		return fmt.Errorf("kind %d is not for one machine, or is cut short", kind)
	}
	r.warm()
	r.raft.noteSpoken(from)
	if err := r.raft.hear(stamp); err != nil {
		return err
	}
	if quorum.StampEpoch(stamp) == r.raft.membership.Epoch && r.raft.membership.Has(from) {
		r.raft.unfinished = nil
	}
	if membership := &r.raft.membership; kind == raftPacket && membership.Learning() && from == membership.In && quorum.StampEpoch(stamp) < membership.Epoch {
		return nil // It may be from an earlier time in the group, and acknowledge what has since been erased.
	}
	return r.raft.receive(from, kind, body)
}

// hear takes the stamp on a packet.
func (s *raftGroup) hear(stamp []byte) error {
	if quorum.StampEpoch(stamp) <= s.membership.Epoch {
		return nil
	}
	err := s.note(quorum.Decode(stamp))
	s.adopt()
	return err
}

func (s *raftGroup) receive(from int, kind packetKind, body []byte) error {
	switch {
	case kind == pollPacket: // The answer's stamp corrects a machine that asks the wrong membership.
		return handle(from, body, s.onQuestion)
	case kind == wishPacket:
		return handle(from, body, s.onWish)
	case !s.membership.Has(from):
		return nil
	case kind == noticePacket:
		return s.onNotice(from, body)
	case !s.member():
		if kind == raftPacket || kind == fetchPacket { // This machine may be the only one to know that it has left, and it is waited for.
			s.tell(from, reportPacket, s.report(0))
		}
		return nil
	}
	switch kind {
	case raftPacket:
		return s.onRaft(from, body)
	case behindPacket:
		return handle(from, body, s.onBehind)
	case reportPacket:
		return handle(from, body, s.onReport)
	case fetchPacket:
		return handle(from, body, s.onFetch)
	case piecePacket:
		return handle(from, body, s.onPiece)
	case digestPacket:
		return handle(from, body, s.onDigest)
	case historyRequestPacket:
		return handle(from, body, s.onHistoryRequest)
	case historyPiecePacket:
		return handle(from, body, s.onHistoryPiece)
	}
	return fmt.Errorf("unknown kind %d", kind)
}

func (r *replica) onLetter(letter []byte) error {
	if len(letter) < 2 {
		return errors.New("the letter has no sender")
	}
	body, err := codec.Unpack(letter[2:])
	if err == nil && r.leadership != nil {
		r.deliver(&group.Message{From: group.Index(binary.BigEndian.Uint16(letter)), Body: body})
	}
	return err
}

func (r *replica) onCall(from int, e *exchange) error {
	request, err := codec.Unpack(e.Body)
	if err == nil && r.leadership != nil && r.leadership.term == e.Term {
		r.leadership.serveRemote(from, e, request)
	}
	return err
}

func (r *replica) onAnswer(_ int, e *exchange) error {
	if len(e.Body) == 0 {
		if call := r.calls[e.ID]; call != nil {
			r.renumber(call)
			r.dispatch(call)
		}
		return nil
	}
	answer, err := codec.Unpack(e.Body)
	if err == nil {
		r.answered(e.ID, answer)
	}
	return err
}
