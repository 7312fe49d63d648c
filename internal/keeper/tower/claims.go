package tower

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/fxamacker/cbor/v2"
	"golang.org/x/crypto/chacha20poly1305"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/crypto/hashes"
)

// SealedClaims are a phone's signed claims on one commitment. They are encrypted under its txid, so the tower learns
// nothing of a payment until that commitment is mined.
type SealedClaims struct {
	Hint [16]byte `cbor:"1,keyasint"`
	// Box is a nonce, and then a list of packedClaim under ChaCha20-Poly1305.
	Box []byte `cbor:"2,keyasint"`
	// Tags has a MAC of each claimed output, by which the tower tells that a later Box has the same claims.
	Tags []uint64 `cbor:"3,keyasint"`
	// Rank is zero for those that give way only to Needed ones and to later ones. All from a phone of 0.6.0 do.
	Rank Rank `cbor:"5,keyasint,omitzero"`
}

// Rank says which claims give way when a channel's room is short.
type Rank int8

const (
	// Spare claims are on a commitment that the payer cannot publish.
	Spare Rank = -1
	// Needed claims never give way.
	Needed Rank = 1
)

// Size counts toward MaxClaimBytes.
func (s *SealedClaims) Size() int { return len(s.Hint) + len(s.Box) + 8*len(s.Tags) }

// storedClaims came in an Update that had Count secrets.
type storedClaims struct {
	SealedClaims
	Count uint64 `cbor:"4,keyasint"`
	// fresh says that it is the one being answered.
	fresh bool
}

const (
	// unrevoked is the most commitments that a peer holds on one funding.
	unrevoked = 2
	// fullSets is how many full Updates' claims a channel keeps: a wallet's, and those of an older copy of that wallet.
	fullSets = 2
)

// mergeClaims puts an Update's claims before the stored ones of their rank. The caller may be an older copy of the wallet, even with one
// secret more than its successor, so what it leaves out is not dropped for that. Stored claims go when later ones spend the same
// outputs, when the peer has revoked all that it then held, or, oldest first, for lack of room. fits is false if a Needed one has none,
// or a new one that is not Spare.
func mergeClaims(stored []storedClaims, sent []SealedClaims, count uint64) (kept []storedClaims, fits bool) {
	var all []storedClaims
	for _, s := range sent {
		all = append(all, storedClaims{s, count, true})
	}
	all = append(all, stored...)
	slices.SortStableFunc(all, func(a, b storedClaims) int { return cmp.Compare(b.Rank, a.Rank) })
	room, claimed := fullSets*MaxClaimBytes, map[uint64]bool{}
	for _, s := range all {
		switch adds := slices.ContainsFunc(s.Tags, func(tag uint64) bool { return !claimed[tag] }); {
		case !adds || count >= s.Count+unrevoked:
		case s.Size() <= room:
			kept, room = append(kept, s), room-s.Size()
			for _, tag := range s.Tags {
				claimed[tag] = true
			}
		case s.Rank >= Needed || s.fresh && s.Rank > Spare:
			return nil, false
		}
	}
	return kept, true
}

// Ladder is the versions of one claim, each with a longer relative timelock and a higher fee than the one before.
// They have one input and one output, and differ only in that sequence, that value and the witness's first item.
// A batch of second stages, with the coins that pay for it, has one version.
type Ladder []*wire.MsgTx

// ends tells apart the claims of one output by their last coins.
func (l Ladder) ends() [2]wire.OutPoint {
	in := l[0].TxIn
	return [2]wire.OutPoint{in[0].PreviousOutPoint, in[len(in)-1].PreviousOutPoint}
}

type packedClaim struct {
	First []byte `cbor:"1,keyasint"`
	Rungs []rung `cbor:"2,keyasint,omitempty"`
}

type rung struct {
	_         struct{} `cbor:",toarray"`
	Sequence  uint32
	Value     int64
	Signature []byte
}

func claimsKey(commitment chainhash.Hash) (key [32]byte, hint [16]byte) {
	key = hashes.HMAC(commitment[:], []byte("spliced tower claims"))
	digest := hashes.SHA256(key[:])
	return key, [16]byte(digest[:])
}

// Seal is deterministic. The nonce is a MAC of the contents, so two different lists never share one.
func Seal(commitment chainhash.Hash, claims []Ladder) SealedClaims {
	key, hint := claimsKey(commitment)
	packed, tags := make([]packedClaim, len(claims)), make([]uint64, len(claims))
	for i, ladder := range claims {
		ends := ladder.ends()
		name := binary.BigEndian.AppendUint32([]byte("tag"), ends[0].Index)
		if ends[1] != ends[0] {
			name = binary.BigEndian.AppendUint32(append(name, ends[1].Hash[:]...), ends[1].Index)
		}
		tag := hashes.HMAC(key[:], name)
		tags[i] = binary.BigEndian.Uint64(tag[:])
		packed[i].First = chain.EncodeTx(ladder[0])
		for _, tx := range ladder[1:] {
			packed[i].Rungs = append(packed[i].Rungs, rung{Sequence: tx.TxIn[0].Sequence, Value: tx.TxOut[0].Value, Signature: tx.TxIn[0].Witness[0]})
		}
	}
	plain := encode(packed)
	mac := hashes.HMAC(key[:], plain)
	nonce := mac[:chacha20poly1305.NonceSize]
	aead, _ := chacha20poly1305.New(key[:]) // It fails only for a key of another length.
	return SealedClaims{Hint: hint, Box: aead.Seal(slices.Clone(nonce), nonce, plain, nil), Tags: tags}
}

// openClaims returns the claims that are for a commitment, and are well formed: the latest one for each output and coin.
func openClaims(all []storedClaims, commitment chainhash.Hash) (claims []Ladder) {
	if len(all) == 0 {
		return nil
	}
	const nonceSize = chacha20poly1305.NonceSize
	key, hint := claimsKey(commitment)
	aead, _ := chacha20poly1305.New(key[:])
	claimed := map[[2]wire.OutPoint]bool{}
	for _, s := range all {
		if s.Hint != hint || len(s.Box) <= nonceSize {
			continue
		}
		plain, err := aead.Open(nil, s.Box[:nonceSize], s.Box[nonceSize:], nil)
		if err != nil {
			continue
		}
		for _, ladder := range unpack(plain, commitment) {
			if at := ladder.ends(); !claimed[at] && len(claims) < fullSets*MaxClaims {
				claims, claimed[at] = append(claims, ladder), true
			}
		}
	}
	return claims
}

func unpack(plain []byte, commitment chainhash.Hash) (claims []Ladder) {
	// maxRungs keeps a short list from standing for many copies of a long transaction.
	const maxRungs, maxInputs = 16, 32
	var packed []packedClaim
	if cbor.Unmarshal(plain, &packed) != nil {
		return nil
	}
	for _, p := range packed[:min(len(packed), MaxClaims)] {
		first, err := chain.DecodeTx(p.First)
		if err != nil || len(first.TxIn) == 0 || len(first.TxOut) == 0 || len(p.Rungs) > maxRungs {
			continue
		}
		if len(first.TxIn) > maxInputs || len(first.TxIn)+len(first.TxOut) > 2 && len(p.Rungs) > 0 {
			continue
		}
		in := first.TxIn[0]
		if in.PreviousOutPoint.Hash != commitment || len(in.Witness) == 0 {
			continue
		}
		ladder := Ladder{first}
		for _, r := range p.Rungs {
			tx := first.Copy()
			tx.TxIn[0].Sequence, tx.TxOut[0].Value, tx.TxIn[0].Witness[0] = r.Sequence, r.Value, r.Signature
			ladder = append(ladder, tx)
		}
		claims = append(claims, ladder)
	}
	return claims
}
