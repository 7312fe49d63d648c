// Package client carries a phone's calls to its vault, and dials whenever it has no connection.
package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/shipping"
	"harborlane.example/spliced/internal/keeper/vault"
)

// readTimeout lets a slow link carry the largest answer, and those that come before it.
const readTimeout = (shipping.ReadAhead + 1) * time.Minute

// Dialer returns that of a seed's wallet at a vault.
func Dialer(address link.Address, network *consensus.Network, ring *keys.Ring) link.Dialer {
	return link.Dialer{Protocol: vault.Protocol, Address: address, Network: network.ID(), Secret: ring.Secret("vault")}
}

// Client is safe for concurrent use.
type Client struct {
	dialer link.Dialer
	life   context.Context
	end    context.CancelFunc

	mu   sync.Mutex
	conn *link.Conn
}

// New dials nothing yet.
func New(dialer link.Dialer) *Client {
	c := &Client{dialer: dialer}
	c.life, c.end = context.WithCancel(context.Background())
	return c
}

// Call implements link.Caller.
func (c *Client) Call(ctx context.Context, request any) (answer any, err error) {
	if _, reads := request.(*vault.Read); reads {
		answer, err = c.read(ctx, request)
	} else {
		answer, err = c.call(ctx, request)
	}
	if _, refused := errors.AsType[*link.Refusal](err); err != nil && !refused {
		err = fmt.Errorf("cannot reach the vault at %s: %w", c.dialer.Address.Host, err)
	}
	return answer, err
}

func (c *Client) call(ctx context.Context, request any) (any, error) {
	ctx, cancel := context.WithTimeout(ctx, shipping.CallTimeout)
	defer cancel()
	defer context.AfterFunc(c.life, cancel)()
	c.mu.Lock()
	kept := c.conn
	c.mu.Unlock()
	conn, answer, err := c.dialer.Call(ctx, kept, request)
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case conn == nil || conn == kept:
	case c.conn != kept || c.life.Err() != nil: // Another call has dialled meanwhile.
		conn.Close()
	default:
		c.conn = conn
	}
	return answer, err
}

// read is not repeated, since its answer is long and waits behind others.
func (c *Client) read(ctx context.Context, request any) (any, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	conn, err := c.connect(ctx)
	if err != nil {
		return nil, err
	}
	return conn.Call(ctx, request)
}

func (c *Client) connect(ctx context.Context) (_ *link.Conn, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conn != nil {
		select {
		case <-c.conn.Done():
		default:
			return c.conn, nil
		}
	}
	if err := c.life.Err(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, shipping.CallTimeout)
	defer cancel()
	c.conn, err = c.dialer.Dial(ctx)
	return c.conn, err
}

// Send is shipping.Config.Call.
func (c *Client) Send(request any, done func(*vault.Head, error)) {
	go func() { done(link.Ask[vault.Head](c.life, c, request)) }()
}

// Close ends the connection, and any call.
func (c *Client) Close() {
	c.end()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conn != nil {
		c.conn.Close()
	}
}
