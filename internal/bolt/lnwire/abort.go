package lnwire

import (
	"errors"
	"fmt"
)

// AbortCode says why a splice or a part in a settlement was given up, as far as the other end acts on that.
// It is an error so that errors.Is finds it in an Abort.
type AbortCode uint16

// The codes, which docs/internals/protocol.md explains. An unknown one is treated like AbortOther.
const (
	AbortOther         AbortCode = 0
	AbortWaiting       AbortCode = 1
	AbortCancelled     AbortCode = 2
	AbortTimeout       AbortCode = 3
	AbortFeeRate       AbortCode = 4
	AbortLockTime      AbortCode = 5
	AbortPolicy        AbortCode = 6
	AbortNotAsked      AbortCode = 7
	AbortAnswerRefused AbortCode = 8
)

func (c AbortCode) Error() string { return fmt.Sprintf("abort code %d", uint16(c)) }

// Errorf returns an Abort with this code.
func (c AbortCode) Errorf(format string, args ...any) error {
	return Abort{c, fmt.Sprintf(format, args...)}
}

func (c *AbortCode) code(coder *Coder) {
	if coder.Record(extensionRecord, *c != AbortOther) {
		coder.U16((*uint16)(c))
	}
}

// Abort is the reason in a tx_abort, an attempt_abort or a roll_end. Its text is only for people.
type Abort struct {
	Code AbortCode
	Text string
}

func (a Abort) Error() string { return a.Text }
func (a Abort) Unwrap() error { return a.Code }

func codeOf(reason error) AbortCode {
	code, _ := errors.AsType[AbortCode](reason)
	return code
}

// NewTxAbort gives a reason to any peer. The code is an odd record, which other implementations skip.
func NewTxAbort(on On, reason error) *TxAbort {
	return &TxAbort{On: on, Data: []byte(reason.Error()), Code: codeOf(reason)}
}

// NewAttemptAbort ends one attempt at a settlement's candidate, for a reason.
func NewAttemptAbort(on On, attempt uint32, reason error) *AttemptAbort {
	return &AttemptAbort{On: on, Attempt: attempt, Reason: reason.Error(), Code: codeOf(reason)}
}

// NewRollEnd ends a part in a settlement, for a reason.
func NewRollEnd(on On, settlement uint64, reason error) *RollEnd {
	return &RollEnd{On: on, Settlement: settlement, Reason: reason.Error(), Code: codeOf(reason)}
}
