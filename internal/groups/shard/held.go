package shard

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

// CheckSettle implements htlcswitch.Channels.
func (l *links) CheckSettle(alias ln.ShortID, id uint64) *op.Error {
	if e := l.table.Use(alias); e != nil {
		return e.CheckSettle(id)
	}
	return nil
}
