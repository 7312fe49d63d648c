package interop

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestCLNMessagesAndDescriptionHashes(t *testing.T) {
	messagesAndDescriptionHashes(t, coreLightning(t))
}
func TestLNDMessagesAndDescriptionHashes(t *testing.T) {
	messagesAndDescriptionHashes(t, lightningDaemon(t))
}

type messageSigner interface {
	sign(message string) string
	verify(signer, message, signature string) bool
}

func (c *cln) sign(message string) string {
	return c.text("zbase", "signmessage", object{"message": message})
}

func (c *cln) verify(signer, message, signature string) bool {
	var answer struct{ Verified bool }
	c.call(&answer, "checkmessage", object{"message": message, "zbase": signature, "pubkey": signer})
	return answer.Verified
}

// verify goes by the recovered key, because lnd calls a signature valid only if its node is in the graph.
func (l *lnd) verify(signer, message, signature string) bool {
	var answer struct{ Pubkey string }
	l.call(&answer, "POST /v1/verifymessage", object{"msg": []byte(message), "signature": signature})
	return answer.Pubkey == signer
}

func (l *lnd) sign(message string) string {
	var answer struct{ Signature string }
	l.call(&answer, "POST /v1/signmessage", object{"msg": []byte(message)})
	return answer.Signature
}

func messagesAndDescriptionHashes(t *testing.T, start implementation) {
	s := newScene(t, start)
	them := s.them.(messageSigner)
	for _, message := range []string{"a", " push token: é ", "tea", "coffee"} {
		ours := s.phone.Text("message", "sign", "--message", message)
		require.True(t, them.verify(s.phone.ID, message, ours))
		require.False(t, them.verify(s.phone.ID, message+"!", ours))
		s.hub.Text("message", "verify", s.theirID.String(), them.sign(message), "-m", message)
	}

	s.open(byHub, 1_000_000, 400_000)
	for range 2 {
		hash := fmt.Sprintf("%x", sha256.Sum256([]byte(`[["text/plain","tea"]]`)))
		made := clitest.Answer[pb.CreateInvoiceResponse](s.phone, "invoice", "create", "5000sat", "--description-hash", hash).Invoice
		require.NoError(t, s.them.pay(made.Text))
		require.Equal(t, pb.InvoiceStatus_INVOICE_STATUS_PAID, s.invoiceAt(s.phone, made.PaymentHash).Status)
	}
}
