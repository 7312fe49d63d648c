package electrum

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

const (
	subscribeHeaders = "blockchain.headers.subscribe"
	subscribeScript  = "blockchain.scripthash.subscribe"
	// maxReason bounds a server's text in our errors.
	maxReason = 400
)

var errOversized = errors.New("it sends more than a phone can hold")

// message is one line from a server: an answer, a new tip or a script's new status.
type message struct {
	id      uint64
	result  json.RawMessage
	refusal error

	tip *announcement

	script *scriptHash
	status status

	// ignored marks any other notification, such as server.ping, which the protocol lets a server send at any time.
	ignored bool
}

// scriptHash is how the protocol names a script.
type scriptHash = chainhash.Hash

func hashScript(script []byte) scriptHash { return chainhash.HashH(script) }

// status is a hash that changes whenever a script's history does. It is zero for an empty one.
type status chainhash.Hash

func (s *status) UnmarshalText(text []byte) error {
	return chainhash.Decode((*chainhash.Hash)(s), string(text))
}

// txID is a hash that decodes only from a whole hex string.
type txID struct{ hash chainhash.Hash }

func (id *txID) UnmarshalText(text []byte) error {
	if len(text) != chainhash.MaxHashStringSize {
		return errors.New("a hash must have 64 digits")
	}
	return chainhash.Decode(&id.hash, string(text))
}

// announcement is a server's tip.
type announcement struct {
	Height int32
	Header chain.Hex `json:"hex"`
}

func (a *announcement) hash() chainhash.Hash { return chainhash.DoubleHashH(a.Header) }

// entry is a transaction in a script's history, or one of its unspent outputs. Its Height is 0 or less in the mempool.
type entry struct {
	ID     txID `json:"tx_hash"`
	Height int32
	Index  uint32 `json:"tx_pos"`
	Value  int64
}

func (e entry) receipt() chain.Receipt { return chain.Receipt{Height: e.Height, ID: e.ID.hash} }

func parseMessage(line []byte) (m message, err error) {
	var raw struct {
		ID            uint64
		Result, Error json.RawMessage
		Method        string
		Params        json.RawMessage
	}
	if err := json.Unmarshal(line, &raw); err != nil {
		return m, err
	}
	var params [2]json.RawMessage
	switch raw.Method {
	case "":
		return message{id: raw.ID, result: raw.Result, refusal: parseRefusal(raw.Error)}, nil
	case subscribeHeaders:
		m.tip = new(announcement)
		err = errors.Join(json.Unmarshal(raw.Params, &params), json.Unmarshal(params[0], m.tip))
	case subscribeScript:
		var script txID
		err = errors.Join(json.Unmarshal(raw.Params, &params), json.Unmarshal(params[0], &script), json.Unmarshal(params[1], &m.status))
		m.script = &script.hash
	default:
		m.ignored = true
	}
	return m, err
}

// parseRefusal also takes a bare string, as some servers send.
func parseRefusal(raw json.RawMessage) error {
	if len(raw) == 0 || string(raw) == "null" {
		return nil
	}
	refusal := new(chain.RPCError)
	if json.Unmarshal(raw, refusal) != nil {
		refusal.Message = string(raw)
	}
	refusal.Message = fmt.Sprintf("%.*s", maxReason, refusal.Message)
	return refusal
}

// headerRun answers blockchain.block.headers. Protocol 1.4 joins them in Hex, and 1.6 lists them.
type headerRun struct {
	Hex     chain.Hex
	Headers list[chain.Hex]
}

func (r headerRun) bytes() []byte { return slices.Concat(append(r.Headers, r.Hex)...) }

func decodeHeaders(raw []byte) ([]wire.BlockHeader, error) {
	if len(raw)%headerSize != 0 {
		return nil, errors.New("a header is cut short")
	}
	headers := make([]wire.BlockHeader, len(raw)/headerSize)
	for i, r := 0, bytes.NewReader(raw); i < len(headers); i++ {
		_ = headers[i].Deserialize(r) // Any 80 bytes are a header.
	}
	return headers, nil
}

// maxCommas allows a history of 50,000 transactions, which is five times what servers will send.
const maxCommas = 100_000

// list is a JSON array of bounded length. Three bytes of JSON can stand for a large element.
type list[T any] []T

func (l *list[T]) UnmarshalJSON(raw []byte) error {
	if bytes.Count(raw, []byte(",")) > maxCommas {
		return errOversized
	}
	return json.Unmarshal(raw, (*[]T)(l))
}
