package phone

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	bip39 "github.com/blinklabs-io/go-bip39"
)

// Seed is a node's root secret. Whoever has it can spend the node's money.
type Seed [32]byte

// NewPhrase returns a new BIP 39 phrase of 12 English words.
func NewPhrase() string {
	entropy := make([]byte, 16)
	rand.Read(entropy)
	phrase, _ := bip39.NewMnemonic(entropy) // It fails only for a wrong length.
	return phrase
}

// SeedFromPhrase reads a BIP 39 phrase in any case and spacing. Its errors quote none of the words.
func SeedFromPhrase(phrase, passphrase string) (Seed, error) {
	words := strings.Fields(strings.ToLower(strings.TrimPrefix(phrase, "\ufeff")))
	if n := len(words); n < 12 || n > 24 || n%3 != 0 {
		return Seed{}, fmt.Errorf("the phrase has %d words, and must have 12, 15, 18, 21 or 24", n)
	}
	for i, word := range words {
		if _, listed := bip39.GetWordIndex(word); !listed {
			return Seed{}, fmt.Errorf("word %d of the phrase is not on BIP 39's English list", i+1)
		}
	}
	seed, err := bip39.NewSeedWithErrorChecking(strings.Join(words, " "), passphrase)
	if err != nil {
		return Seed{}, errors.New("the phrase does not add up: a word is wrong or out of place")
	}
	return Seed(seed), nil
}
