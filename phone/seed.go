package phone

import (
	"crypto/rand"
	"crypto/sha256"
	"strings"
	"sync"
	"time"

	bip39 "github.com/blinklabs-io/go-bip39"

	"harborlane.example/spliced/internal/bolt/keys"
)

// Phrase is a node's root secret, as BIP 39 words. Whoever has it can spend the node's money. It gives other keys on each network.
type Phrase struct {
	// Words are 12 to 24 English words, in any case and spacing.
	Words string
	// Passphrase may be empty. Each other passphrase gives another, empty, wallet.
	Passphrase string
}

// Check says what is wrong with a phrase that a user has typed. Its errors quote none of the words.
func (p Phrase) Check() error {
	_, err := keys.ParsePhrase(p.Words, p.Passphrase)
	return err
}

// Seed is a raw root secret, which serves only on regtest.
type Seed [32]byte

// Secret is a [Phrase] or a [Seed].
type Secret interface{ Phrase | Seed | [32]byte }

func rootOf[S Secret](secret S) (keys.Root, error) {
	switch s := any(secret).(type) {
	case Phrase:
		return keys.ParsePhrase(s.Words, s.Passphrase)
	case Seed:
		return keys.Seed(s), nil
	default:
		return keys.Seed(s.([32]byte)), nil
	}
}

// NewPhrase returns a new BIP 39 phrase of 12 English words. It has no birthday, so a restore must be given a height or read the whole chain.
func NewPhrase() string {
	entropy := make([]byte, 16)
	rand.Read(entropy)
	phrase, _ := bip39.NewMnemonic(entropy) // It fails only for a wrong length.
	return noteUnused(phrase)
}

// NewDatedPhrase returns a new BIP 39 phrase of 24 English words. They also hold today's date, from which [Restore] reads the chain.
func NewDatedPhrase() string { return noteUnused(keys.NewPhrase(time.Now()).Text()) }

// unused has the digests of the phrases that this process has made, and has created no node for.
var unused sync.Map

func noteUnused(words string) string {
	unused.Store(digestOf(words), nil)
	return words
}

func digestOf(words string) [sha256.Size]byte {
	return sha256.Sum256([]byte(strings.Join(strings.Fields(strings.ToLower(words)), " ")))
}

// SeedFromPhrase returns the Seed that has the same keys on regtest as the phrase. Its errors are those of [Phrase.Check].
func SeedFromPhrase(phrase, passphrase string) (Seed, error) {
	parsed, err := keys.ParsePhrase(phrase, passphrase)
	return Seed(parsed.RegtestSeed()), err
}
