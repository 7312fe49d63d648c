package keys

import (
	"crypto/hmac"
	"crypto/sha512"
	"encoding/binary"

	"github.com/btcsuite/btcd/address/v2"

	"harborlane.example/spliced/internal/crypto/curve"
)

const hardened = 1 << 31

// extended is a private key of BIP 32. btcutil's hdkeychain is not used, because its arithmetic on
// secrets does not take constant time.
type extended struct {
	key   curve.Scalar
	chain [32]byte
	point curve.Point // set by withPoint; only children that are not hardened need it
}

func split(key, data []byte) extended {
	mac := hmac.New(sha512.New, key)
	mac.Write(data)
	sum := mac.Sum(nil)
	return extended{key: curve.Scalar(sum[:32]), chain: [32]byte(sum[32:])}
}

func (e extended) withPoint() extended {
	e.point = curve.Public(e.key)
	return e
}

func (e extended) child(index uint32) extended {
	data := e.point[:]
	if index >= hardened {
		data = append([]byte{0}, e.key[:]...)
	}
	c := split(e.chain[:], binary.BigEndian.AppendUint32(data, index))
	c.key = curve.AddScalars(e.key, c.key)
	return c
}

func (e extended) fingerprint() [4]byte { return [4]byte(address.Hash160(new(curve.Public(e.key))[:])) }

const accountDepth = 3

// account is the first account of BIP 84.
type account struct {
	extended
	receive, change extended
	coinType        uint32
	// master and parent are those keys' fingerprints.
	master, parent [4]byte
}

func newAccount(seed []byte, coinType uint32) *account {
	master := split([]byte("Bitcoin seed"), seed)
	parent := master.child(hardened + 84).child(hardened + coinType)
	key := parent.child(hardened).withPoint()
	return &account{
		extended: key, receive: key.child(0).withPoint(), change: key.child(1).withPoint(),
		coinType: coinType, master: master.fingerprint(), parent: parent.fingerprint(),
	}
}
