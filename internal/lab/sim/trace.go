package sim

import (
	"encoding/hex"
	"fmt"
	"reflect"
	"strings"
	"time"
	"unicode"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
)

// short is enough of a hash to tell it from the others of a run: the start of its String, or for a
// channel the end, where those of one funding transaction differ.
func short(id fmt.Stringer) string {
	text := id.String()
	if _, channel := id.(ln.ChannelID); channel {
		return text[len(text)-6:]
	}
	return text[:6]
}

// describe traces a message, request or answer, without the fields that are zero.
func (w *world) describe(who any, verb string, what any) {
	if w.Trace == nil {
		return
	}
	var text strings.Builder
	switch v := what.(type) {
	case *op.ListChannels, *op.Channels, *op.GetWallet, *op.Wallet, *op.ListSplices, *op.Splices:
		return // polls
	case *wire.MsgTx:
		fmt.Fprintf(&text, "%s spending", short(v.TxHash()))
		for _, in := range v.TxIn {
			text.WriteByte(' ')
			render(&text, reflect.ValueOf(in.PreviousOutPoint))
		}
		text.WriteString(" into")
		for _, out := range v.TxOut {
			fmt.Fprintf(&text, " %d", out.Value)
		}
	default:
		text.WriteString(brief(v))
	}
	w.say(who, "%s %s", verb, &text)
}

// brief is a request or an answer, as the trace would give it.
func brief(what any) string {
	var b strings.Builder
	b.WriteString(reflect.TypeOf(what).Elem().Name())
	render(&b, reflect.ValueOf(what))
	return b.String()
}

func render(text *strings.Builder, v reflect.Value) {
	if v.Kind() == reflect.Interface {
		v = v.Elem()
	}
	v = reflect.Indirect(v)
	if !v.IsValid() {
		return
	}
	switch x := v.Interface().(type) {
	case wire.OutPoint:
		fmt.Fprintf(text, "%s:%d", short(x.Hash), x.Index)
		return
	case time.Time:
		text.WriteString(x.Format("04:05.000"))
		return
	case lnwire.On:
		text.WriteString(short(x.ID))
		return
	case []byte:
		if strings.ContainsFunc(string(x), func(r rune) bool { return r > unicode.MaxASCII || !unicode.IsPrint(r) }) {
			fmt.Fprintf(text, "(%d bytes)", len(x))
		} else {
			fmt.Fprintf(text, "%q", x)
		}
		return
	}
	kind := v.Kind()
	if kind == reflect.Array && v.Type().Elem().Kind() != reflect.Uint8 {
		kind = reflect.Slice
	}
	switch kind {
	case reflect.Array:
		if id, ok := v.Interface().(fmt.Stringer); ok {
			text.WriteString(short(id))
		} else if v.Index(0).CanUint() {
			text.WriteString(hex.EncodeToString([]byte{byte(v.Index(0).Uint()), byte(v.Index(1).Uint())}))
		}
	case reflect.Slice:
		text.WriteString("[")
		for i := range v.Len() {
			text.WriteByte(' ')
			render(text, v.Index(i))
		}
		text.WriteString(" ]")
	case reflect.Struct:
		text.WriteString("{")
		for i := range v.NumField() {
			if field := v.Type().Field(i); field.IsExported() && !v.Field(i).IsZero() {
				text.WriteString(" " + field.Name + "=")
				render(text, v.Field(i))
			}
		}
		text.WriteString(" }")
	default:
		fmt.Fprint(text, v.Interface())
	}
}

// describeStored traces what has changed on a disk, payments aside.
func (e *end) describeStored(before *op.Commitments) {
	if e.Trace == nil {
		return
	}
	v := &e.stored.Channel
	if before == nil || before.Channel.Status != v.Status || before.Channel.Funding != v.Funding ||
		!reflect.DeepEqual(before.Channel.Candidates, v.Candidates) {
		e.describe(e.node, "has stored", &op.Channel{
			Alias: v.Alias, ID: v.ID, Status: v.Status, Funding: v.Funding, Local: v.Local, Remote: v.Remote,
			LocalNumber: v.LocalNumber, RemoteNumber: v.RemoteNumber, Candidates: v.Candidates, CloseReason: v.CloseReason,
		})
	}
}
