package lnwire

import "github.com/btcsuite/btcd/chainhash/v2"

// AskDraftScripts asks the hub what a draft's inputs spend. A light phone can look an output up only by its script.
type AskDraftScripts struct {
	TxID chainhash.Hash
	Extension
}

// Type implements Message.
func (*AskDraftScripts) Type() Type { return TypeAskDraftScripts }

func (m *AskDraftScripts) layout(c *Coder) { c.Fixed(m.TxID[:]) }

// MaxDraftScript is the size of P2WSH and P2TR. With no longer script, those of any draft fit in one message.
const MaxDraftScript = 34

// DraftScripts answers it, in the order of the inputs. A script is empty if the hub does not find the output.
type DraftScripts struct {
	TxID    chainhash.Hash
	Scripts [][]byte
	Extension
}

// Type implements Message.
func (*DraftScripts) Type() Type { return TypeDraftScripts }

func (m *DraftScripts) layout(c *Coder) {
	c.Fixed(m.TxID[:])
	List(c, &m.Scripts, 2, (*Coder).Var)
}
