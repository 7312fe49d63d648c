// Package marks keeps one machine's freshness mark in a vault. The vault can withhold the mark or return an earlier one, but not make one up.
package marks

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/vault"
)

// Keeper is a replica.MarkKeeper. It is not safe for concurrent use.
type Keeper struct {
	dialer  link.Dialer
	token   string
	machine uint32
	macKey  [32]byte
	conn    *link.Conn
}

// New returns the Keeper of a machine. A node's machines share one account, which the first of them enrols with the token.
func New(address link.Address, token string, network *consensus.Network, ring *keys.Ring, machine int) *Keeper {
	number := binary.BigEndian.AppendUint32(nil, uint32(machine))
	return &Keeper{
		dialer: link.Dialer{Protocol: vault.Protocol, Address: address, Network: network.ID(), Secret: ring.Secret("vault account for marks")},
		token:  token, machine: uint32(machine), macKey: ring.Secret("remote mark", number),
	}
}

// Fetch returns the last mark that was stored, or nothing.
func (k *Keeper) Fetch(ctx context.Context) ([]byte, error) {
	stored, err := k.call(ctx, &vault.GetMark{Machine: k.machine})
	if err != nil || len(stored.Data) == 0 {
		return nil, err
	}
	end := max(0, len(stored.Data)-sha256.Size)
	if !hmac.Equal(stored.Data[end:], k.mac(stored.Data[:end])) {
		return nil, nil // It says as little as none, and the next Store replaces it.
	}
	return stored.Data[:end], nil
}

// Store replaces the mark.
func (k *Keeper) Store(ctx context.Context, mark []byte) error {
	_, err := k.call(ctx, &vault.PutMark{Machine: k.machine, Data: slices.Concat(mark, k.mac(mark))})
	return err
}

func (k *Keeper) mac(mark []byte) []byte {
	h := hmac.New(sha256.New, k.macKey[:])
	h.Write(mark)
	return h.Sum(nil)
}

func (k *Keeper) call(ctx context.Context, request any) (*vault.Mark, error) {
	answer, err := k.send(ctx, request)
	if errors.Is(err, link.NotEnrolled) {
		if _, err = k.send(ctx, &vault.Enrol{Token: k.token}); err == nil {
			answer, err = k.send(ctx, request)
		}
	}
	mark, err := link.As[vault.Mark](request, answer, err)
	if err != nil {
		k.Close()
	}
	return mark, err
}

func (k *Keeper) send(ctx context.Context, request any) (answer any, err error) {
	k.conn, answer, err = k.dialer.Call(ctx, k.conn, request)
	return answer, err
}

// Close ends the connection. A later call makes a new one.
func (k *Keeper) Close() {
	if k.conn != nil {
		k.conn.Close()
		k.conn = nil
	}
}
