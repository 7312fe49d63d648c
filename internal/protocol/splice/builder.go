package splice

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
)

// BOLT 2's limits on one negotiation.
const (
	maxAdditions = 4096
	maxParts     = 252
)

// MaxPrevTx is the longest parent transaction that tx_add_input can carry.
const MaxPrevTx = lnwire.MaxSize - 52

// Input is one input of the transaction under construction.
type Input struct {
	Serial   uint64        `cbor:"1,keyasint"`
	OutPoint wire.OutPoint `cbor:"2,keyasint"`
	Sequence uint32        `cbor:"3,keyasint"`
	Spends   wire.TxOut    `cbor:"4,keyasint"`
	Ours     bool          `cbor:"5,keyasint"`
	// Shared marks the channel's current funding output.
	Shared bool `cbor:"6,keyasint"`
}

// Output is one output of the transaction under construction.
type Output struct {
	Serial uint64
	Out    wire.TxOut
	Ours   bool
}

// Builder is one side of an interactive transaction construction. The initiator takes the first turn.
type Builder struct {
	on        lnwire.On
	initiator bool
	shared    Input
	inputs    []Input
	outputs   []Output

	queue                     []lnwire.Message
	serial                    uint64
	ourTurn                   bool
	weCompleted, theyComplete bool
	inputsAdded, outputsAdded int
	// early counts the turns to come whose messages Ahead has given out.
	early int
}

// NewBuilder starts a construction. funding is the output that a splice must spend.
func NewBuilder(channel ln.ChannelID, initiator bool, funding wire.OutPoint, output wire.TxOut) *Builder {
	b := &Builder{
		on: lnwire.On{ID: channel}, initiator: initiator, ourTurn: initiator,
		shared: Input{OutPoint: funding, Spends: output, Shared: true},
	}
	if !initiator {
		b.serial = 1
	}
	return b
}

func (b *Builder) nextSerial() uint64 {
	b.serial += 2
	return b.serial - 2
}

// AddShared queues the channel's funding output as our input.
func (b *Builder) AddShared() {
	in := b.shared
	in.Serial, in.Sequence, in.Ours = b.nextSerial(), Sequence, true
	b.inputs = append(b.inputs, in)
	b.queue = append(b.queue, &lnwire.TxAddInput{
		On: b.on, Serial: in.Serial, PrevIndex: in.OutPoint.Index, Sequence: Sequence, SharedTxID: &in.OutPoint.Hash,
	})
}

// AddInput queues output index of prevTx as our input.
func (b *Builder) AddInput(prevTx []byte, index uint32) error {
	if len(prevTx) > MaxPrevTx {
		return fmt.Errorf("a coin's parent transaction has %d bytes, and a standard splice carries at most %d", len(prevTx), MaxPrevTx)
	}
	m := &lnwire.TxAddInput{On: b.on, Serial: b.nextSerial(), PrevTx: prevTx, PrevIndex: index, Sequence: Sequence}
	b.queue = append(b.queue, m)
	return b.addInput(m, true)
}

// AddOutput queues an output of ours.
func (b *Builder) AddOutput(out wire.TxOut) {
	serial := b.nextSerial()
	b.outputs = append(b.outputs, Output{Serial: serial, Out: out, Ours: true})
	b.queue = append(b.queue, &lnwire.TxAddOutput{On: b.on, Serial: serial, Amount: ln.Sat(out.Value), Script: out.PkScript})
}

// Queued counts the additions that are still to take a turn.
func (b *Builder) Queued() int { return len(b.queue) }

// Inputs lists those that both sides have added so far.
func (b *Builder) Inputs() []Input { return b.inputs }

// OneShort reports whether our last turn was tx_complete, so that the peer's would end the construction.
func (b *Builder) OneShort() bool { return b.weCompleted && !b.theyComplete }

// Done reports whether both sides have sent tx_complete in succession.
func (b *Builder) Done() bool { return b.weCompleted && b.theyComplete }

// Turn returns our next message, or nil if it is not our turn or Ahead has given that out.
func (b *Builder) Turn() lnwire.Message {
	if !b.ourTurn || b.Done() {
		return nil
	}
	m := b.turn()
	if b.early > 0 {
		b.early--
		return nil
	}
	return m
}

// Ahead follows a Turn, and returns the messages of our next turns up to tx_complete. None depends on what the
// peer adds, and the construction cannot end before them. So a peer that answers each message before it reads
// the next sees the same turns, if they are all sent at once.
func (b *Builder) Ahead() []lnwire.Message {
	if b.ourTurn || b.weCompleted || b.early > 0 {
		return nil
	}
	b.early = len(b.queue) + 1
	return append(slices.Clone(b.queue), &lnwire.TxComplete{On: b.on})
}

func (b *Builder) turn() lnwire.Message {
	b.ourTurn = false
	if len(b.queue) == 0 {
		b.weCompleted = true
		return &lnwire.TxComplete{On: b.on}
	}
	m := b.queue[0]
	b.queue, b.theyComplete = b.queue[1:], false
	return m
}

// Receive takes the peer's turn. An error means that the negotiation must be aborted.
func (b *Builder) Receive(m lnwire.Message) error {
	if b.ourTurn || b.Done() {
		return fmt.Errorf("%v out of turn", m.Type())
	}
	b.ourTurn = true
	if _, ok := m.(*lnwire.TxComplete); ok {
		b.theyComplete = true
		return nil
	}
	b.weCompleted = false
	switch m := m.(type) {
	case *lnwire.TxAddInput:
		if err := b.admit(m.Serial, &b.inputsAdded); err != nil {
			return err
		}
		return b.addInput(m, false)
	case *lnwire.TxAddOutput:
		if err := b.admit(m.Serial, &b.outputsAdded); err != nil {
			return err
		}
		return b.addOutput(m)
	case *lnwire.TxRemoveInput:
		return remove(&b.inputs, func(in Input) bool { return in.Serial == m.Serial && !in.Ours })
	case *lnwire.TxRemoveOutput:
		return remove(&b.outputs, func(out Output) bool { return out.Serial == m.Serial && !out.Ours })
	}
	return fmt.Errorf("%v is not a turn", m.Type())
}

func (b *Builder) admit(serial uint64, count *int) error {
	if (serial%2 == 0) == b.initiator {
		return fmt.Errorf("serial id %d has our parity", serial)
	}
	*count++
	if *count >= maxAdditions {
		return errors.New("too many additions")
	}
	return nil
}

func remove[T any](list *[]T, match func(T) bool) error {
	i := slices.IndexFunc(*list, match)
	if i < 0 {
		return errors.New("removal of something that the peer has not added")
	}
	*list = slices.Delete(*list, i, i+1)
	return nil
}

func (b *Builder) addInput(m *lnwire.TxAddInput, ours bool) error {
	in, err := b.resolve(m)
	if err != nil {
		return fmt.Errorf("input %d: %w", m.Serial, err)
	}
	in.Serial, in.Sequence, in.Ours = m.Serial, m.Sequence, ours
	if slices.ContainsFunc(b.inputs, func(o Input) bool { return o.Serial == in.Serial || o.OutPoint == in.OutPoint }) {
		return fmt.Errorf("input %d repeats a serial id or an outpoint", m.Serial)
	}
	b.inputs = append(b.inputs, in)
	return nil
}

// TimeLocked reports whether a sequence could keep a transaction out of blocks, by BIP 68. A lock of one block could not,
// and is what a coin from an anchor commitment needs.
func TimeLocked(sequence uint32) bool {
	return sequence&wire.SequenceLockTimeDisabled == 0 && sequence&wire.SequenceLockTimeMask > 1
}

// resolve finds what an input spends. The parent proves that it is segwit, so the txid cannot change.
func (b *Builder) resolve(m *lnwire.TxAddInput) (Input, error) {
	if m.Sequence > Sequence {
		return Input{}, errors.New("its sequence forbids replacement")
	}
	if TimeLocked(m.Sequence) {
		return Input{}, errors.New("its sequence is a time lock")
	}
	if len(m.PrevTx) == 0 || m.SharedTxID != nil {
		if b.initiator || m.SharedTxID == nil || *m.SharedTxID != b.shared.OutPoint.Hash || m.PrevIndex != b.shared.OutPoint.Index {
			return Input{}, errors.New("it is not the channel's funding, added by the initiator")
		}
		return b.shared, nil
	}
	prev, err := chain.DecodeTx(m.PrevTx)
	if err != nil {
		return Input{}, errors.New("prevtx is not a transaction")
	}
	if int(m.PrevIndex) >= len(prev.TxOut) {
		return Input{}, errors.New("prevtx has no such output")
	}
	out := prev.TxOut[m.PrevIndex]
	in := Input{
		OutPoint: wire.OutPoint{Hash: prev.TxHash(), Index: m.PrevIndex},
		Spends:   wire.TxOut{Value: out.Value, PkScript: bytes.Clone(out.PkScript)},
	}
	switch {
	case in.OutPoint == b.shared.OutPoint:
		return Input{}, errors.New("it passes the channel's funding off as a coin")
	case !txscript.IsWitnessProgram(out.PkScript):
		return Input{}, errors.New("it is not native segwit")
	case out.Value < 0 || ln.Sat(out.Value) > ln.MaxMoney:
		return Input{}, errors.New("its amount is impossible")
	}
	return in, nil
}

func (b *Builder) addOutput(m *lnwire.TxAddOutput) error {
	out := wire.TxOut{Value: int64(m.Amount), PkScript: m.Script}
	if !Relays(out) {
		return fmt.Errorf("output %d is dust or not standard", m.Serial)
	}
	if slices.ContainsFunc(b.outputs, func(o Output) bool { return o.Serial == m.Serial }) {
		return fmt.Errorf("output %d repeats a serial id", m.Serial)
	}
	out.PkScript = bytes.Clone(out.PkScript)
	b.outputs = append(b.outputs, Output{Serial: m.Serial, Out: out})
	return nil
}

// Tx returns the transaction so far, in order of serial id.
func (b *Builder) Tx(lockTime uint32) *wire.MsgTx {
	slices.SortFunc(b.inputs, func(x, y Input) int { return cmp.Compare(x.Serial, y.Serial) })
	slices.SortFunc(b.outputs, func(x, y Output) int { return cmp.Compare(x.Serial, y.Serial) })
	tx := &wire.MsgTx{Version: 2, LockTime: lockTime}
	for _, in := range b.inputs {
		tx.AddTxIn(&wire.TxIn{PreviousOutPoint: in.OutPoint, Sequence: in.Sequence})
	}
	for _, out := range b.outputs {
		tx.AddTxOut(&out.Out)
	}
	return tx
}
