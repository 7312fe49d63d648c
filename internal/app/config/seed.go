package config

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/keys"
)

func newSeed(network *consensus.Network) keys.Root {
	if network.Public() {
		return keys.NewPhrase(time.Now())
	}
	var seed keys.Seed
	rand.Read(seed[:])
	return seed
}

// SeedPath names the file that holds the seed.
func (d Dir) SeedPath() string { return d.Path(seedFile) }

// Seed reads the seed.
func (d Dir) Seed() (keys.Root, error) {
	if err := checkPrivate(d.SeedPath()); err != nil {
		return nil, err
	}
	return ReadSeed(d.SeedPath())
}

// Ring returns the keys that the seed has on the directory's network.
func (d Dir) Ring() (*keys.Ring, error) {
	c, err := d.Config()
	if err != nil {
		return nil, err
	}
	seed, err := d.Seed()
	if err != nil {
		return nil, err
	}
	return seed.Ring(c.Consensus()), keys.CheckRoot(seed, c.Consensus())
}

// ReadSeed reads a copy of a node's seed, which is a BIP 39 phrase or 64 hex digits.
func ReadSeed(path string) (keys.Root, error) {
	text, err := ReadWord(path)
	if err != nil {
		return nil, err
	}
	if len(strings.Fields(text)) > 1 {
		phrase, err := keys.ParsePhrase(text, "")
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		return phrase, nil
	}
	seed, err := hex.DecodeString(text)
	if err != nil || len(seed) != len(keys.Seed{}) {
		return nil, fmt.Errorf("%s must hold 64 hex digits or a BIP 39 phrase", path)
	}
	return keys.Seed(seed), nil
}
