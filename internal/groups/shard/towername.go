package shard

import (
	"bytes"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/keeper/tower"
)

// Tower is a phone's watchtower.
type Tower struct {
	tower.Caller
	TowerName
}

// TowerName is stored with the channels, since a restore brings back no settings.
type TowerName struct {
	// Key is the tower's own. Each tower knows a channel by another key.
	Key   curve.Point `cbor:"1,keyasint"`
	Host  string      `cbor:"2,keyasint"`
	Token string      `cbor:"3,keyasint"`
}

func init() { keyspace.Declare(keyspace.NamedTower, new(TowerName)) }

// chooseTower goes by the settings, and takes from the last run what they leave out. Only a refusal by name ends a tower's guard.
func (s *host) chooseTower() {
	key, last := []byte(keyspace.NamedTower), TowerName{}
	stored := s.env.Get(key)
	if stored != nil {
		codec.StoredIn(stored, &last)
	}
	switch {
	case stored == nil:
	case s.Tower == nil && s.ReachTower == nil:
		s.Log.Warn("the settings decline a watchtower, so the one that has guarded this wallet hears of no further payment", "tower", last.Host)
		s.env.Delete(key)
	case s.Tower == nil:
		s.Log.Info("the settings name no watchtower, so the wallet keeps the one that it had", "tower", last.Host)
		s.Tower = &Tower{s.ReachTower(last), last}
	case s.Tower.Token == "" && s.Tower.Key == last.Key:
		s.Tower = &Tower{s.Tower.Caller, TowerName{last.Key, s.Tower.Host, last.Token}}
	}
}

// storeName waits for the format, which an upgrade raises during a run.
func (s *towerClient) storeName() {
	if s.named || !format.Has(format.NamedTower) {
		return
	}
	s.named = true
	if key, name := []byte(keyspace.NamedTower), codec.Marshal(&s.Tower.TowerName); !bytes.Equal(s.env.Get(key), name) {
		s.env.Put(key, name)
	}
}
