package lnwire

import (
	"errors"
	"fmt"
	"strings"
)

// AbortCode says why a splice or a part in a settlement was given up, as far as the other end acts on that.
// It is an error so that errors.Is finds it in an Abort.
type AbortCode uint16

// The codes, which docs/protocol.md explains. An unknown one is treated like AbortOther.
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

// version1Words stand for the codes before Version2. They never change.
var version1Words = []struct {
	code     AbortCode
	words    string
	isPrefix bool
}{
	{AbortWaiting, "waiting", true},
	{AbortCancelled, "the request was cancelled", false},
	{AbortTimeout, "the pause ran out of time", false},
	{AbortFeeRate, "the fee rate is too low", false},
	{AbortLockTime, "the lock time is in the future", false},
	{AbortPolicy, "we take no channel ", true},
	{AbortPolicy, "we take splices only in settlements", false},
	{AbortNotAsked, "the hub did not ask for signatures", false},
	{AbortAnswerRefused, "its answer was refused: ", true},
}

func codeInWords(text string) AbortCode {
	for _, w := range version1Words {
		if text == w.words || w.isPrefix && strings.HasPrefix(text, w.words) {
			return w.code
		}
	}
	return AbortOther
}

// WriteAbort returns the code and the text that tell a peer of this version the reason.
func (v Version) WriteAbort(reason error) (AbortCode, string) {
	code, _ := errors.AsType[AbortCode](reason)
	text := reason.Error()
	if v >= Version2 {
		return code, text
	}
	for _, w := range version1Words {
		switch {
		case w.code != code || codeInWords(text) == code:
		case w.isPrefix:
			text = w.words + " (" + text + ")"
		default:
			text = w.words
		}
	}
	return AbortOther, text
}

// ReadAbort reverses WriteAbort.
func (v Version) ReadAbort(code AbortCode, text string) Abort {
	if v < Version2 {
		code = codeInWords(text)
	}
	return Abort{code, text}
}
