package shipping

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
)

func init() {
	keyspace.Declare(keyspace.VaultUnreported, keyspace.Bytes("a uvarint"))
	keyspace.Declare(keyspace.VaultProgress, new(progress))
	keyspace.Declare(keyspace.VaultJournal, new(record))
	keyspace.Declare(keyspace.VaultBroadcasts, keyspace.Bytes("a uvarint"))
}

// position names a group's record. The hash covers all its records under the claim, so two copies of one directory
// never share a position once either has gone on.
type position struct {
	Seq  uint64   `cbor:"1,keyasint"`
	Hash [16]byte `cbor:"2,keyasint"`
}

func (p position) next(seq uint64, encoded []byte) position {
	hash := sha256.Sum256(slices.Concat(p.Hash[:], binary.BigEndian.AppendUint64(nil, seq), encoded))
	return position{seq, [16]byte(hash[:])}
}

// record is a copy of one Step's writes, which the group keeps until the vault has acknowledged it.
type record struct {
	Writes []byte `cbor:"1,keyasint,omitempty"`
	// Nonce is set in a run's first record, so that no other process can have that position.
	Nonce []byte `cbor:"2,keyasint,omitempty"`
}

// progress is a group's stored account of the vault.
type progress struct {
	Claim ClaimID `cbor:"1,keyasint"`
	// Acked is the last record that the vault has acknowledged. The journal has all later ones.
	Acked      position `cbor:"2,keyasint"`
	Superseded bool     `cbor:"3,keyasint,omitzero"`
	// HubHeard says that the hub has agreed with the restored channels, or that the user has given up on it.
	HubHeard bool `cbor:"4,keyasint,omitzero"`
	// Whole says that the wallet was protected by then.
	Whole bool `cbor:"5,keyasint,omitzero"`
	// Checked is false in format 9, where Whole could hide a hole, and Superseded stand for ErrOccupied.
	Checked bool `cbor:"6,keyasint,omitzero"`
	// Promised is the journal's promised, or zero if that is not known.
	Promised uint64 `cbor:"17,keyasint,omitzero"`
}

// item is a record or a slice of rows on its way to the vault.
type item struct {
	group  group.Index
	writes []byte
	// at is zero for a slice, and slice nil for a record.
	at    position
	slice *sliceEnd
	// passed says that its Step has passed the replica's gate. So its reads were sound, and the vault is never ahead of the disk.
	passed bool
	made   time.Time
	// prunes says that the record has deleted history.
	prunes bool
}

func journalKey(seq uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(keyspace.VaultJournal), seq)
}

// journal is one group's records that the vault may lack.
type journal struct {
	store  group.Store
	stored progress
	// first is this run's first record, and last the newest.
	first, last position
	// acked may be ahead of the stored one.
	acked position
	// promised is the last record behind an effect that promises.
	promised uint64
}

// load returns the stored records. Rows of another claim come from a backup, or from before a move to another vault.
func (j *journal) load(env group.Env, claim ClaimID) (items []*item) {
	j.store = env
	if data := env.Get([]byte(keyspace.VaultProgress)); data != nil {
		j.stored = *codec.Stored[progress](data)
	}
	if j.stored.Claim != claim {
		group.DeleteBelow(env, []byte(keyspace.Vault), []byte(keyspace.Vault+"\xff"))
		j.stored = progress{}
	}
	j.acked, j.last = j.stored.Acked, j.stored.Acked
	env.Scan([]byte(keyspace.VaultJournal), nil, func(key, value []byte) bool {
		j.last = j.last.next(binary.BigEndian.Uint64(key[len(keyspace.VaultJournal):]), value)
		items = append(items, &item{group: env.Self(), writes: slices.Clone(codec.Stored[record](value).Writes), at: j.last})
		return true
	})
	j.promised = cmp.Or(j.stored.Promised, j.last.Seq)
	return items
}

func (j *journal) append(seq uint64, r *record) {
	value := codec.Marshal(r)
	j.store.Put(journalKey(seq), value)
	j.last = j.last.next(seq, value)
	if j.first.Seq == 0 {
		j.first = j.last
	}
}

// save trims the journal to what p leaves. A superseded device ships nothing more.
func (j *journal) save(p progress) {
	end := journalKey(p.Acked.Seq + 1)
	if p.Superseded {
		end = journalKey(j.last.Seq + 1)
	}
	var keys [][]byte
	j.store.Scan([]byte(keyspace.VaultJournal), journalKey(j.stored.Acked.Seq+1), func(key, _ []byte) bool {
		below := string(key) < string(end)
		if below {
			keys = append(keys, slices.Clone(key))
		}
		return below
	})
	for _, key := range keys {
		j.store.Delete(key)
	}
	j.stored = p
	j.store.Put([]byte(keyspace.VaultProgress), codec.Marshal(&p))
}

// firstBroadcast returns the record behind a transaction's first broadcast, which is the newest if this is the first.
func (j *journal) firstBroadcast(txid []byte) uint64 {
	key := append([]byte(keyspace.VaultBroadcasts), txid...)
	if seq, n := binary.Uvarint(j.store.Get(key)); n > 0 {
		return seq
	}
	j.store.Put(key, binary.AppendUvarint(nil, j.last.Seq))
	return j.last.Seq
}

// broadcasts lists the transactions whose first broadcast rests on a record from one number to another.
func (j *journal) broadcasts(from, through uint64) (txids []chainhash.Hash) {
	j.store.Scan([]byte(keyspace.VaultBroadcasts), nil, func(key, value []byte) bool {
		if seq, _ := binary.Uvarint(value); from <= seq && seq <= through {
			txids = append(txids, chainhash.Hash(key[len(keyspace.VaultBroadcasts):]))
		}
		return true
	})
	return txids
}

func unreportedKey(hash ln.Hash) []byte { return append([]byte(keyspace.VaultUnreported), hash[:]...) }

// noteUnreported stores the record that has accepted a payment, while its report waits for the vault.
func (j *journal) noteUnreported(hash ln.Hash, seq uint64) {
	j.store.Put(unreportedKey(hash), binary.AppendUvarint(nil, seq))
}

func (j *journal) unreported(hash ln.Hash) bool {
	seq, _ := binary.Uvarint(j.store.Get(unreportedKey(hash)))
	return seq > j.acked.Seq
}
