package move

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/groupkit/mail"
)

// Between the control group and a source. Each says how things stand, not what has changed, so repeating them
// mends what an override has lost.
type (
	// founded says that a group without slots is running.
	founded struct {
		Used bool `cbor:"1,keyasint,omitzero"`
	}
	// instruction has the source bring a move to a phase: Copied, Switching or Cancelled.
	instruction struct {
		Move Move  `cbor:"1,keyasint"`
		Want Phase `cbor:"2,keyasint"`
		// First says that the source has not been told of the move before.
		First bool `cbor:"3,keyasint,omitzero"`
	}
	progress struct {
		Move   Move   `cbor:"1,keyasint"`
		Phase  Phase  `cbor:"2,keyasint"`
		Reason string `cbor:"3,keyasint,omitzero"`
		Bytes  uint64 `cbor:"4,keyasint,omitzero"`
	}
)

// Between the source and the target. The target draws a token for each copy, so that letters which are repeated to it
// after an override match nothing.
type (
	proposal struct {
		Move  Move  `cbor:"1,keyasint"`
		Epoch epoch `cbor:"2,keyasint"`
		// Survey names the source's last one.
		Survey uint64 `cbor:"3,keyasint,omitzero"`
		// Attempt is random. Lost is the version of an earlier handover, if the target has lost one.
		Attempt uint64 `cbor:"4,keyasint"`
		Lost    uint64 `cbor:"5,keyasint,omitzero"`
	}
	accepted struct {
		Attempt uint64 `cbor:"1,keyasint"`
		Token   uint64 `cbor:"2,keyasint,omitzero"`
		// Refusal takes the place of a token.
		Refusal string `cbor:"3,keyasint,omitzero"`
	}
	// writes has all that one Step of the source has for the target.
	writes struct {
		Token uint64 `cbor:"1,keyasint"`
		Rows  []row  `cbor:"2,keyasint,omitempty"`
		// Confirm asks for stored, and Complete says that the target now has every row.
		Confirm  bool         `cbor:"3,keyasint,omitzero"`
		Complete bool         `cbor:"4,keyasint,omitzero"`
		Marks    []*mail.Mark `cbor:"5,keyasint,omitempty"`
	}
	stored struct {
		Token uint64 `cbor:"1,keyasint"`
	}
	// declined takes the place of the last stored, or of adopted, if the two shards' rows cannot be merged.
	declined struct {
		Token  uint64 `cbor:"1,keyasint"`
		Reason string `cbor:"2,keyasint"`
		// ForNow says that one has only to catch up with the other.
		ForNow bool `cbor:"3,keyasint,omitzero"`
	}
	// handover gives the target the slots, and the new map.
	handover struct {
		Token   uint64        `cbor:"1,keyasint"`
		Claims  claims        `cbor:"2,keyasint"`
		History feed.Handover `cbor:"10,keyasint"`
	}
	adopted struct {
		Token uint64 `cbor:"1,keyasint"`
	}
	// check asks the other end, after its override, whether it still has the move. If not, it answers closed.
	check struct {
		Token  uint64 `cbor:"1,keyasint"`
		Number uint64 `cbor:"2,keyasint,omitzero"`
	}
	// closed says that its sender has finished with the move, or given it up. Its claims show which.
	closed struct {
		Token  uint64 `cbor:"1,keyasint"`
		Claims claims `cbor:"2,keyasint,omitempty"`
		// Check is the number of the one that this answers.
		Check uint64 `cbor:"3,keyasint,omitzero"`
	}
)

// To and from every other group.
type (
	// moved follows the last letter that the slots sent from the source.
	moved struct {
		Token uint64 `cbor:"1,keyasint"`
		Claim claim  `cbor:"2,keyasint"`
	}
	// cut answers it, and so follows the last letter that a group sent to the slots by way of the source. The source passes it on.
	cut struct {
		Token  uint64      `cbor:"1,keyasint"`
		Of     group.Index `cbor:"2,keyasint,omitzero"`
		Target group.Index `cbor:"3,keyasint"`
	}
	// arrived precedes the first letter that the slots send from the target. Later ones are held until moved has come.
	arrived struct {
		Claim claim `cbor:"1,keyasint"`
	}
	// announcement says what a group owns, when an override has broken off a move or may have.
	announcement struct {
		Claims claims `cbor:"1,keyasint,omitempty"`
	}
)

// row is a write. An empty value deletes.
type row struct {
	_          struct{} `cbor:",toarray"`
	Key, Value []byte
}

func (*founded) AboutMove()      {}
func (*instruction) AboutMove()  {}
func (*progress) AboutMove()     {}
func (*proposal) AboutMove()     {}
func (*accepted) AboutMove()     {}
func (*writes) AboutMove()       {}
func (*stored) AboutMove()       {}
func (*declined) AboutMove()     {}
func (*handover) AboutMove()     {}
func (*adopted) AboutMove()      {}
func (*check) AboutMove()        {}
func (*closed) AboutMove()       {}
func (*moved) AboutMove()        {}
func (*cut) AboutMove()          {}
func (*arrived) AboutMove()      {}
func (*announcement) AboutMove() {}

func init() {
	keyspace.Declare(keyspace.Placement, new(placement))
	keyspace.Declare(keyspace.MovePlan, new(Plan))
	keyspace.Declare(keyspace.SetAside, keyspace.Bytes("a zero byte, and then the row if there is one"))
	keyspace.Declare(keyspace.KeptRows, keyspace.Bytes("a row of the table that the rest of its key names"))
	codec.Register(codec.Messages{
		302: &founded{},
		303: &instruction{},
		304: &progress{},
		305: &proposal{},
		306: &accepted{},
		307: &writes{},
		308: &stored{},
		309: &handover{},
		310: &adopted{},
		311: &check{},
		312: &closed{},
		313: &moved{},
		314: &cut{},
		315: &arrived{},
		316: &announcement{},
		317: &question{},
		318: &answer{},
		700: &Request{},
		701: &Cancel{},
		702: &GetPlan{},
		703: &Plan{},
		704: &Status{},
		705: &GetMap{},
		706: &GroupMap{},
		707: &declined{},
		712: &fetch{},
		713: &fetched{},
	})
}
