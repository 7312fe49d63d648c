package lanes

import (
	"slices"
	"sync"

	"harborlane.example/spliced/internal/curve/modular"
)

// Nonce is the first candidate K that RFC 6979 gives for a secret, a reduced hash and 32 bytes of additional data.
type Nonce struct{ Secret, Hash, Entropy, K modular.Int }

// words is a state of SHA-256, or half of a block.
type words [8]uint32

var shaSupported = hasSHA()

func hasSHA() bool

// compress runs SHA-256 on one block, given in two halves.
//
//go:noescape
func compress(out, state, first, second *words)

func repeated(w uint32) words { return words{w, w, w, w, w, w, w, w} }

var (
	shaStart = words{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19}
	pads     = [2]words{repeated(0x36363636), repeated(0x5c5c5c5c)}
	// digestEnd pads a message of one block and one digest.
	digestEnd = words{0: 1 << 31, 7: 8 * (64 + 32)}
)

// A drawing is the generator behind one nonce.
type drawing struct {
	keyed  [2]words // HMAC's inner and outer states, after the block that holds the key
	key, v words
	seed   [5]words // a byte, the secret, the hash, the entropy and SHA-256's padding
	padded [2]words // the key under each pad
}

// Nonces sets each K. A hash is one long chain, so a few advance in step for the processor to overlap.
func (m *Machine) Nonces(nonces []Nonce) {
	if !shaSupported {
		for i := range nonces {
			nonces[i].drawPlainly()
		}
		return
	}
	for nonces := range slices.Chunk(nonces, len(m.drawings)) {
		all := drawings(m.drawings[:len(nonces)])
		for i, n := range nonces {
			all[i].start(n)
		}
		for round := range uint32(2) {
			for i := range all {
				d := &all[i]
				d.seed[0][0] |= round << 24
				compress(&d.key, &d.keyed[0], &d.v, &d.seed[0])
			}
			for _, at := range [2]int{1, 3} {
				for i := range all {
					compress(&all[i].key, &all[i].key, &all[i].seed[at], &all[i].seed[at+1])
				}
			}
			for i := range all {
				compress(&all[i].key, &all[i].keyed[1], &all[i].key, &digestEnd)
			}
			all.rekey()
			all.advance()
		}
		all.advance()
		for i := range nonces {
			v := &all[i].v
			word := func(at int) uint64 { return uint64(v[at])<<32 | uint64(v[at+1]) }
			nonces[i].K = modular.FromWords(word(6), word(4), word(2), word(0))
		}
		clear(all)
	}
}

// zeroKeyed is lazy because it runs a kernel.
var zeroKeyed = sync.OnceValue(func() [2]words {
	zero := make(drawings, 1)
	zero.rekey()
	return zero[0].keyed
})

func (d *drawing) start(n Nonce) {
	d.keyed, d.v = zeroKeyed(), repeated(0x01010101)
	var spill uint32 // the leading byte pushes every word's last byte into the next
	for i, number := range [3]modular.Int{n.Secret, n.Hash, n.Entropy} {
		w0, w1, w2, w3 := number.Words()
		for j, w := range [4]uint64{w3, w2, w1, w0} {
			d.seed[i][2*j], d.seed[i][2*j+1], spill = spill|uint32(w>>40), uint32(w>>8), uint32(w)<<24
		}
	}
	d.seed[3], d.seed[4] = words{0: spill | 1<<23}, words{7: 8 * (64 + 32 + 1 + 96)}
}

type drawings []drawing

func (all drawings) rekey() {
	for i := range all {
		d := &all[i]
		for side := range pads {
			for j, w := range &d.key {
				d.padded[side][j] = w ^ pads[side][0]
			}
		}
	}
	for i := range all {
		for side := range pads {
			compress(&all[i].keyed[side], &shaStart, &all[i].padded[side], &pads[side])
		}
	}
}

// advance replaces v with its HMAC.
func (all drawings) advance() {
	for side := range pads {
		for i := range all {
			compress(&all[i].v, &all[i].keyed[side], &all[i].v, &digestEnd)
		}
	}
}
