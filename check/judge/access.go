package judge

import (
	"slices"
	"strings"

	"harborlane.example/spliced/check/record"
)

// Allows reports whether a token may call a method, by the table in docs/security.md.
func Allows(scope, method string) bool {
	switch scope {
	case "invoice":
		return slices.Contains([]string{"GetInfo", "CreateInvoice", "SettleInvoice", "CancelInvoice", "GetInvoice", "ListInvoices", "DecodeInvoice"}, method)
	case "read-only":
		return method != "ListForwards" && slices.ContainsFunc([]string{"Get", "List", "Quote", "Decode", "Verify", "Subscribe", "Export"}, func(verb string) bool { return strings.HasPrefix(method, verb) })
	case "channels":
		return Allows("read-only", method) || method == "ConnectPeer" || method == "OpenChannels"
	}
	return false
}

// withoutTrespasses returns the record without the calls that had no right to do anything, so that
// they excuse nothing, and those calls.
func withoutTrespasses(whole *record.Record) (r *record.Record, trespasses []*record.Call) {
	r = new(*whole)
	r.Calls = slices.DeleteFunc(slices.Clone(r.Calls), func(c *record.Call) bool {
		if c.Token != "" {
			trespasses = append(trespasses, c)
		}
		return c.Token != ""
	})
	return r, trespasses
}

func (j *judge) checkAccess(trespasses []*record.Call) {
	for _, c := range trespasses {
		due := "forbidden"
		if c.Token == record.WrongToken {
			due = "unauthenticated"
		}
		if c.Result == due && !c.Retryable {
			j.Seen["calls outside a token's scope"]++
		} else if c.Answered() {
			j.breach(Access, "%v was made with the %s token", c, c.Token)
		}
	}
}
