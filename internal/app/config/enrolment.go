package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"harborlane.example/spliced/internal/keeper/shipping"
)

// Enrolment binds a phone's data to one vault. Without it, a changed setting would let a superseded device go on.
type Enrolment struct {
	// Present is nil until the node first starts with a vault.
	Present *Tenancy `json:",omitempty"`
	// Former is one that was given up without the vault's knowledge, and is kept until that has been told.
	Former *Tenancy `json:",omitempty"`
	// Earlier has the ancestors of the next claim, since a vault can go back to one of those.
	Earlier []shipping.Ancestor `json:",omitempty"`
}

// Tenancy is a claim at one vault.
type Tenancy struct {
	Vault string
	Claim shipping.Claim
}

func (d Dir) enrolmentPath() string { return filepath.Join(d.Data(), "vault.json") }

// Enrolment reads the directory's, which is zero if it has none.
func (d Dir) Enrolment() (e Enrolment, _ error) {
	text, err := os.ReadFile(d.enrolmentPath())
	if errors.Is(err, fs.ErrNotExist) {
		return e, nil
	} else if err != nil {
		return e, err
	}
	if err := json.Unmarshal(text, &e); err != nil {
		return e, fmt.Errorf("%s: %w", d.enrolmentPath(), err)
	}
	return e, nil
}

// SaveEnrolment replaces it.
func (d Dir) SaveEnrolment(e Enrolment) error {
	text, err := json.Marshal(e)
	if err != nil {
		return err
	}
	return placeFile(d.enrolmentPath(), writing(text), os.Rename)
}

// WithVault returns the text of the settings with another vault, and all else as it is.
func (d Dir) WithVault(vault Keeper) (text []byte, c *Config, err error) {
	return d.withSection("vault", func(c *Config) { c.Vault = vault })
}

// ReplaceSettings takes a text that has been parsed.
func (d Dir) ReplaceSettings(text []byte) error { return replaceFile(d.Path(configFile), text) }
