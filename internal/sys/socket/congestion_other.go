//go:build !linux

package socket

import (
	"errors"
	"net"
)

// Count is unknown on this system.
func Count(net.Conn) (Segments, error) { return Segments{}, errors.ErrUnsupported }

// RetryPromptly is not possible on this system.
func RetryPromptly(net.Conn) error { return errors.ErrUnsupported }

// Thin is not possible on this system.
func Thin(net.Listener, float64) error { return errors.ErrUnsupported }

// HoldUntilClose is not possible on this system.
func HoldUntilClose(net.Conn) error { return errors.ErrUnsupported }
