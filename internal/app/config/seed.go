package config

import (
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain/consensus"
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

// Password gets the password of a seed. It is called only if the seed is encrypted.
type Password func() (string, error)

// Given returns a Password that is known already. An empty one opens no encrypted seed.
func Given(password string) Password { return func() (string, error) { return password, nil } }

// Seed reads a seed that is not encrypted.
func (d Dir) Seed() (keys.Root, error) { return d.Unlock(Given("")) }

// Unlock reads the seed.
func (d Dir) Unlock(password Password) (keys.Root, error) {
	if err := checkPrivate(d.SeedPath()); err != nil {
		return nil, err
	}
	return ReadSeed(d.SeedPath(), password)
}

// RewriteSeed stores the seed that Unlock returned under a new password, or with none unencrypted. The new file is flushed
// and read back before it takes the old one's name, so a power cut leaves one or the other.
func (d Dir) RewriteSeed(seed keys.Root, password string) error {
	path, pathErr := filepath.EvalSymlinks(d.SeedPath())
	text, err := seedText(seed, password)
	if err := cmp.Or(pathErr, err); err != nil {
		return err
	}
	return placeFile(path, writing([]byte(text)), func(draft, path string) error {
		read, err := ReadSeed(draft, Given(password))
		if err != nil || read.Text() != seed.Text() {
			return fmt.Errorf("the new file does not read back, so %s is unchanged", path)
		}
		if err := inheritOwner(draft, path); err != nil {
			return err
		}
		return os.Rename(draft, path)
	})
}

// seedText returns what the seed's file holds.
func seedText(seed keys.Root, password string) (string, error) {
	if password == "" {
		return seed.Text() + "\n", nil
	}
	if err := CheckPassword(password); err != nil {
		return "", err
	}
	return encryptSeed(seed.Text(), password) + "\n", nil
}

// Ring returns the keys that an unencrypted seed has on the directory's network.
func (d Dir) Ring() (*keys.Ring, error) {
	seed, err := d.Seed()
	if err != nil {
		return nil, err
	}
	return d.RingOf(seed)
}

// RingOf is Ring for the seed that Unlock returned.
func (d Dir) RingOf(seed keys.Root) (*keys.Ring, error) {
	c, err := d.Config()
	if err != nil {
		return nil, err
	}
	return seed.Ring(c.Consensus()), keys.CheckRoot(seed, c.Consensus())
}

// ReadSeed reads a copy of a node's seed, which is a BIP 39 phrase or 64 hex digits, and may be encrypted.
func ReadSeed(path string, password Password) (keys.Root, error) {
	text, err := ReadWord(path)
	if err != nil {
		return nil, err
	}
	if strings.HasPrefix(text, encryptedMark) {
		text, err = unlock(text, password)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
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

func unlock(text string, ask Password) (string, error) {
	encrypted, err := parseEncryptedSeed(text)
	if err != nil {
		return "", err
	}
	password, err := ask()
	if err != nil || password == "" {
		return "", cmp.Or(err, ErrNoPassword)
	}
	return encrypted.decrypt(password)
}
