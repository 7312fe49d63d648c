package shipping

import (
	"bytes"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/keyspace"
)

func init() { keyspace.Declare(keyspace.FormerVaults, new(formers)) }

// Tenancy is a claim at one vault.
type Tenancy struct {
	Vault string `cbor:"1,keyasint"`
	Claim Claim  `cbor:"2,keyasint"`
}

// formers is a row, so that a successor goes on trying to tell those vaults. Telling one again does no harm.
type formers struct {
	Untold []Tenancy `cbor:"1,keyasint"`
}

// storeFormers is for the shard's first Step of a run.
func (g *gate) storeFormers(untold []Tenancy) {
	key := []byte(keyspace.FormerVaults)
	stored, value := g.Get(key), codec.Marshal(&formers{untold})
	switch {
	case len(untold) == 0 && stored != nil:
		g.Delete(key)
	case len(untold) > 0 && !bytes.Equal(stored, value):
		g.Put(key, value)
	}
}

// Formers returns the old device's Config.Formers. It follows Read.
func (c *Copy) Formers() []Tenancy {
	if value := c.Rows(shard).Get([]byte(keyspace.FormerVaults)); value != nil {
		return codec.Stored[formers](value).Untold
	}
	return nil
}
