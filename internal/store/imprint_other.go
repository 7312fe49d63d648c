//go:build !unix

package store

// Imprint is unknown on this system.
func (d *Directory) Imprint() uint64 { return 0 }
