package lnwire

import "errors"

// Version numbers the settlement extension. Two peers use the lower of their versions.
type Version uint16

const (
	// OldestVersion is that of 0.4.0, and the oldest that we speak.
	OldestVersion Version = 3
	// OurVersion is what we put in init.
	OurVersion Version = 3
)

// CheckVersion refuses a sender whose extension is too old.
func (m *Init) CheckVersion() error {
	if m.Has(Settlements) && m.Version < OldestVersion {
		return errors.New("one end has a settlement extension from before version 3; upgrade it to release 0.4.0 or later")
	}
	return nil
}
