package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/keeper/shipping"
)

// Enrolment binds a phone's data to one vault. Without it, a changed setting would let a superseded device go on.
type Enrolment struct {
	// Present is nil until the node first starts with a vault.
	Present *Tenancy `json:",omitempty"`
	// Formers were given up without their vaults' knowledge. Each is kept until its vault has been told.
	Formers []Tenancy `json:",omitempty"`
	// Earlier has the ancestors of the next claim, since a vault can go back to one of those.
	Earlier []shipping.Ancestor `json:",omitempty"`
	// Unchecked says that the file is of format 9, which had no checksum.
	Unchecked bool `json:"-"`
}

// Line returns the ancestors of the directory's next claim.
func (e Enrolment) Line() []shipping.Ancestor {
	if e.Present != nil {
		return e.Present.Claim.Line()
	}
	return e.Earlier
}

// Tenancy is a claim at one vault.
type Tenancy = shipping.Tenancy

func (d Dir) enrolmentPath() string { return filepath.Join(d.Data(), "vault.json") }

// Enrolment reads the directory's, which is zero if it has none.
func (d Dir) Enrolment() (e Enrolment, _ error) {
	text, err := os.ReadFile(d.enrolmentPath())
	if errors.Is(err, fs.ErrNotExist) {
		return e, nil
	} else if err != nil {
		return e, err
	}
	stored := struct {
		*Enrolment
		// Former is the only one that format 9 kept.
		Former *Tenancy
	}{Enrolment: &e}
	text, checked, err := store.ParseSmall(text)
	if err == nil {
		err = json.Unmarshal(text, &stored)
	}
	if err != nil {
		return Enrolment{}, fmt.Errorf("%s is damaged: %w; put it back, or restore the wallet from its vault", d.enrolmentPath(), err)
	}
	e.Unchecked = !checked
	if stored.Former != nil {
		e.Formers = append(e.Formers, *stored.Former)
	}
	return e, nil
}

// SaveEnrolment replaces it.
func (d Dir) SaveEnrolment(e Enrolment) error {
	text, err := json.Marshal(e)
	if err != nil {
		return err
	}
	return placeFile(d.enrolmentPath(), writing(store.FormatSmall(text)), os.Rename)
}

// WithVault returns the text of the settings with another vault, and all else as it is.
func (d Dir) WithVault(vault Keeper) (text []byte, c *Config, err error) {
	return d.withSection("vault", func(c *Config) { c.Vault = vault })
}

// ReplaceSettings takes a text that has been parsed.
func (d Dir) ReplaceSettings(text []byte) error { return replaceFile(d.Path(configFile), text) }
