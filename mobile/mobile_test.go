package mobile_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/mobile"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func failureOf(t *testing.T, err error) *pb.Error {
	t.Helper()
	require.Error(t, err)
	failure := &pb.Error{}
	require.NoError(t, protojson.Unmarshal([]byte(err.Error()), failure))
	return failure
}

func TestAnAppCallsBacksUpAndRestoresItsNode(t *testing.T) {
	w, words := clitest.NewWorld(t), mobile.NewPhrase()
	dir := filepath.Join(w.Root, "node")
	chain := fmt.Sprintf(`{"url": %q, "user": %q, "password": %q, "trusted_link": true}`, w.Server.URL, w.Server.User, w.Server.Password)
	require.Equal(t, "chain", failureOf(t, mobile.Create(dir, `{"net": "mainnet"}`, words, "")).Field)
	require.Contains(t, failureOf(t, mobile.CheckPhrase("zoo zoo")).Message, "2 words")
	require.NoError(t, mobile.Create(dir, chain, words, ""))
	_, err := mobile.Start(dir, "", words, "", 0)
	require.Equal(t, "stateDir", failureOf(t, err).Field)
	_, err = mobile.Start(dir, filepath.Join(dir, "state"), words, "", 0)
	require.Contains(t, failureOf(t, err).Message, "must be outside")
	node, err := mobile.Start(dir, w.StateDir(), words, "", 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, node.Stop()) }()

	for method, field := range map[string]string{"Close": "method", "Backup": "method", "": "method", "PayInvoice": "request"} {
		_, err := node.Call(method, `{"fee_limt_msat": 1}`, 0)
		require.Equal(t, field, failureOf(t, err).Field, method)
	}
	request, err := proto.Marshal(&pb.CreateInvoiceRequest{AmountMsat: 1000})
	require.NoError(t, err)
	answer, err := node.CallBinary("CreateInvoice", request, 0)
	require.NoError(t, err)
	made := &pb.CreateInvoiceResponse{}
	require.NoError(t, proto.Unmarshal(answer, made))
	byHash := fmt.Sprintf(`{"payment_hash": %q}`, made.Invoice.PaymentHash)
	_, err = node.Call("WaitPaid", byHash, 1)
	require.Equal(t, "no_answer", failureOf(t, err).Code)

	_, err = node.Call("HandleWake", "", 0)
	require.NoError(t, err)

	_, err = node.Call("PayOffer", `{"idempotency_key": "tea", "offer": "lno1qqs"}`, 0)
	require.Equal(t, "offer", failureOf(t, err).Field)

	decoded, err := node.Call("DecodeDestination", fmt.Sprintf(`{"destination": "bitcoin:?lightning=%s"}`, made.Invoice.Text), 0)
	require.NoError(t, err)
	require.Contains(t, decoded, `"`+made.Invoice.Text+`"`)

	backup, err := node.Open("Backup", "")
	require.NoError(t, err)
	var whole []byte
	for {
		text, err := backup.Next()
		require.NoError(t, err)
		if text == "" {
			break
		}
		part := &pb.BackupResponse{}
		require.NoError(t, protojson.Unmarshal([]byte(text), part))
		whole = append(whole, part.Data...)
	}

	events, err := node.Open("SubscribeEvents", "")
	require.NoError(t, err)
	require.NoError(t, node.Stop())
	for text := "-"; text != ""; {
		text, err = events.Next()
	}
	require.Error(t, err, "a stream that was cut short does not look whole")
	_, err = node.Call("GetInfo", "", 0)
	require.False(t, failureOf(t, err).Retryable)
	require.Equal(t, "stopped", failureOf(t, err).Code, "no code of the API's would leave the outcome of an earlier call open")

	file, restored := filepath.Join(w.Root, "backup"), filepath.Join(w.Root, "restored")
	require.NoError(t, os.WriteFile(file, whole, 0o600))
	require.NoError(t, mobile.RestoreBackup(restored, chain, words, "", file))
	node, err = mobile.Start(restored, w.StateDir(), words, "", 0)
	require.NoError(t, err)
	_, err = node.Call("GetInvoice", byHash, 0)
	require.NoError(t, err)
}
