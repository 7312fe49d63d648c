package lsps

import (
	"errors"
	"strconv"

	"harborlane.example/spliced/internal/base/ln"
)

// Amount is millisatoshis, written as a string of digits.
type Amount uint64

// Msat cuts an amount down to all the money there is.
func (a Amount) Msat() ln.Msat { return ln.Msat(min(a, Amount(ln.MaxMoney.Msat()))) }

// MarshalText implements encoding.TextMarshaler.
func (a Amount) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(a), 10), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Amount) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 10, 64)
	*a = Amount(n)
	return err
}

// ShortID is a short channel id, written as BLOCKxTXxOUTPUT.
type ShortID ln.ShortID

// MarshalText implements encoding.TextMarshaler.
func (s ShortID) MarshalText() ([]byte, error) { return []byte(ln.ShortID(s).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ShortID) UnmarshalText(text []byte) error {
	id, ok := ln.ParseShortID(string(text))
	if !ok {
		return errors.New("not a short channel id")
	}
	*s = ShortID(id)
	return nil
}
