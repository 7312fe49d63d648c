package core

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/group"
)

// A packet is its kind, its group, and a body: protobuf for Raft's messages, CBOR for ours.
// Those between seats end with the sender's Crew.
type packetKind byte

const packetHead = 7

const (
	raftPacket    packetKind = iota + 1
	messagePacket            // letter
	callPacket               // exchange
	answerPacket             // exchange
	noticePacket             // notice
	behindPacket             // behind
	pollPacket               // question
	reportPacket             // report
	fetchPacket              // fetch
	piecePacket              // piece
	wishPacket               // Wish
	excusePacket             // nothing
)

type letter struct {
	_    struct{} `cbor:",toarray"`
	From group.Index
	Body []byte
}

// exchange is a call, or its answer. An answer has no Life or Term, and without a Body it says that
// the call will not be served under that ID.
type exchange struct {
	_              struct{} `cbor:",toarray"`
	Life, Term, ID uint64
	Body           []byte
}

func head(kind packetKind, id GroupID, bodySize int) []byte {
	packet := append(make([]byte, 0, packetHead+bodySize), byte(kind))
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(packet, id.Node), uint16(id.Index))
}

func pack(kind packetKind, id GroupID, body any) []byte {
	encoded := codec.Marshal(body)
	return append(head(kind, id, len(encoded)), encoded...)
}

func packRaft(id GroupID, crew Crew, m *raftpb.Message) []byte {
	packet, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(head(raftPacket, id, proto.Size(m)+crewBytes), m)
	if err != nil {
		panic(err) // Raft's messages have no field that can fail to encode.
	}
	return crew.appendTo(packet)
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

// outbox holds packets by machine.
type outbox [][][]byte

func (o *outbox) add(machine int, packet []byte) {
	for len(*o) <= machine {
		*o = append(*o, nil)
	}
	(*o)[machine] = append((*o)[machine], packet)
}

// take moves all that another holds to the end of this one.
func (o *outbox) take(other *outbox) {
	for machine, packets := range *other {
		for _, packet := range packets {
			o.add(machine, packet)
		}
		clear(packets)
		(*other)[machine] = packets[:0]
	}
}

func (o outbox) send(outside Outside) {
	for machine, packets := range o {
		if len(packets) > 0 {
			outside.Send(machine, packets)
		}
	}
}

func (r *replica) send(machine int, kind packetKind, body any) {
	r.core.outbox.add(machine, pack(kind, r.id, body))
}

func (s *seat) tell(machine int, kind packetKind, body any) {
	s.core.outbox.add(machine, s.crew.appendTo(pack(kind, s.id, body)))
}

// Receive takes a packet from another machine.
func (c *Core) Receive(from int, packet []byte) {
	id, ok := PacketGroup(packet)
	r := c.groups[id]
	if !ok || r == nil || r.start == nil {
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
		return handle(from, body, r.onLetter)
	case callPacket:
		return handle(from, body, r.onCall)
	case answerPacket:
		return handle(from, body, r.onAnswer)
	case excusePacket:
		if r.seat != nil {
			r.seat.noteHeard(from)
			r.seat.onExcuse(from)
		}
		return nil
	}
	end := len(body) - crewBytes
	if r.seat == nil || end < 0 {
		return fmt.Errorf("kind %d is not for one machine, or is cut short", kind)
	}
	r.seat.noteHeard(from)
	if err := r.seat.hear(body[end:]); err != nil {
		return err
	}
	if crew := r.seat.crew; kind == raftPacket && crew.learning() && from == crew.In && stampEpoch(body[end:]) < crew.Epoch {
		return nil // It may be from an earlier time in the group, and acknowledge what has since been erased.
	}
	return r.seat.receive(from, kind, body[:end])
}

func stampEpoch(stamp []byte) uint32 { return binary.BigEndian.Uint32(stamp) }

// hear takes the stamp on a packet.
func (s *seat) hear(stamp []byte) error {
	if stampEpoch(stamp) <= s.crew.Epoch {
		return nil
	}
	s.advance()
	err := s.note(decodeCrew(stamp))
	s.adopt()
	return err
}

func (s *seat) receive(from int, kind packetKind, body []byte) error {
	switch {
	case kind == pollPacket: // The answer's stamp corrects a machine that asks the wrong Crew.
		return handle(from, body, s.onQuestion)
	case kind == wishPacket:
		return handle(from, body, s.onWish)
	case !s.crew.Has(from):
		return nil
	case kind == noticePacket:
		return handle(from, body, s.onNotice)
	case !s.member():
		if kind == raftPacket { // This machine may be the only one to know that it has left, and its vote is waited for.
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
	}
	return fmt.Errorf("unknown kind %d", kind)
}

func (r *replica) onLetter(_ int, l *letter) error {
	body, err := codec.Unpack(l.Body)
	if err == nil && r.reign != nil {
		r.deliver(&group.Message{From: l.From, Body: body})
	}
	return err
}

func (r *replica) onCall(from int, e *exchange) error {
	request, err := codec.Unpack(e.Body)
	if err == nil && r.reign != nil && r.reign.term == e.Term {
		r.reign.serveRemote(from, e, request)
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
