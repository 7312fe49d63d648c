package keys

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	bip39 "github.com/blinklabs-io/go-bip39"

	"harborlane.example/spliced/internal/chain/consensus"
)

// The 32 bytes behind a dated phrase are 26 random ones, the day of its making, and a tag that tells it from a
// phrase that is all random. To another wallet it is an ordinary BIP 39 phrase. See journal/networks.md.
const (
	randomBytes = 26
	datedBytes  = randomBytes + 2
	tagBytes    = 4
	day         = 24 * time.Hour
)

// Phrase is a BIP 39 phrase with its passphrase.
type Phrase struct {
	words    string
	seed     [64]byte
	birthday time.Time
}

// NewPhrase returns 24 new words, which hold the day of their making.
func NewPhrase(now time.Time) Phrase {
	entropy := make([]byte, randomBytes)
	rand.Read(entropy)
	entropy = binary.BigEndian.AppendUint16(entropy, uint16(max(0, now.Sub(time.Unix(0, 0))/day)))
	words, _ := bip39.NewMnemonic(append(entropy, birthdayTag(entropy)...)) // It fails only for a wrong length.
	phrase, _ := ParsePhrase(words, "")
	return phrase
}

func birthdayTag(dated []byte) []byte {
	sum := sha256.Sum256(append([]byte("spliced/birthday"), dated...))
	return sum[:tagBytes]
}

// ParsePhrase reads English words in any case and spacing. Its errors quote none of them.
func ParsePhrase(text, passphrase string) (Phrase, error) {
	if !utf8.ValidString(passphrase) {
		return Phrase{}, errors.New("the passphrase must be UTF-8, or no other wallet could be given it")
	}
	words := strings.Fields(strings.ToLower(strings.TrimPrefix(text, "\ufeff")))
	if n := len(words); n < 12 || n > 24 || n%3 != 0 {
		return Phrase{}, fmt.Errorf("the phrase has %d words, and must have 12, 15, 18, 21 or 24", n)
	}
	for i, word := range words {
		if _, listed := bip39.GetWordIndex(word); !listed {
			return Phrase{}, fmt.Errorf("word %d of the phrase is not on BIP 39's English list", i+1)
		}
	}
	p := Phrase{words: strings.Join(words, " ")}
	entropy, entropyErr := bip39.EntropyFromMnemonic(p.words)
	seed, err := bip39.NewSeedWithErrorChecking(p.words, passphrase)
	if entropyErr != nil || err != nil {
		return Phrase{}, errors.New("the phrase does not add up: a word is wrong or out of place")
	}
	p.seed = [64]byte(seed)
	if len(entropy) == datedBytes+tagBytes && bytes.Equal(entropy[datedBytes:], birthdayTag(entropy[:datedBytes])) {
		p.birthday = time.Unix(0, 0).Add(day * time.Duration(binary.BigEndian.Uint16(entropy[randomBytes:]))).UTC()
	}
	return p, nil
}

// Birthday implements Root.
func (p Phrase) Birthday() time.Time { return p.birthday }

// Text implements Root. It leaves out the passphrase.
func (p Phrase) Text() string { return p.words }

// RegtestSeed returns the first half of BIP 39's seed, from which the phrase's keys on regtest come.
func (p Phrase) RegtestSeed() Seed { return Seed(p.seed[:]) }

// Ring implements Root. On a public network the wallet is the first account of BIP 84, and the other keys follow
// from the network's ID.
func (p Phrase) Ring(network *consensus.Network) *Ring {
	if !network.Public() {
		return NewRing(p.RegtestSeed())
	}
	mac := hmac.New(sha256.New, p.seed[:])
	mac.Write([]byte("spliced/" + network.ID()))
	return newRing(Seed(mac.Sum(nil)), p.seed[:], network.HDCoinType)
}
