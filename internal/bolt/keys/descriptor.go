package keys

import (
	"fmt"
	"strings"

	"github.com/btcsuite/btcd/btcutil/v2/hdkeychain"
	"github.com/btcsuite/btcd/chaincfg/v2"
)

// Descriptors are a wallet's output descriptors (BIP 380), by which another wallet finds its UTXOs.
type Descriptors struct {
	Receive string `json:"receive"`
	Change  string `json:"change"`
}

// PublicDescriptors can only watch.
func (r *Ring) PublicDescriptors(params *chaincfg.Params) Descriptors {
	a := r.wallet()
	return a.descriptors(hdkeychain.NewExtendedKey(params.HDPublicKeyID[:], a.point[:], a.chain[:], a.parent[:], accountDepth, hardened, false))
}

// PrivateDescriptors can spend.
func (r *Ring) PrivateDescriptors(params *chaincfg.Params) Descriptors {
	a := r.wallet()
	return a.descriptors(hdkeychain.NewExtendedKey(params.HDPrivateKeyID[:], a.key[:], a.chain[:], a.parent[:], accountDepth, hardened, true))
}

func (a *account) descriptors(key *hdkeychain.ExtendedKey) Descriptors {
	branch := func(n int) string {
		return withChecksum(fmt.Sprintf("wpkh([%x/84h/%dh/0h]%v/%d/*)", a.master, a.coinType, key, n))
	}
	return Descriptors{Receive: branch(0), Change: branch(1)}
}

// The alphabets and the code of BIP 380's checksum.
const (
	descriptorAlphabet = "0123456789()[],'/*abcdefgh@:$%{}IJKLMNOPQRSTUVWXYZ&+-.;<=>?!^_|~ijklmnopqrstuvwxyzABCDEFGH`#\"\\ "
	checksumAlphabet   = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
)

var checksumGenerators = [...]uint64{0xf5dee51989, 0xa9fdca3312, 0x1bab10e32d, 0x3706b1677a, 0x644d626ffd}

func withChecksum(descriptor string) string {
	sum := uint64(1)
	add := func(symbol int) {
		top := sum >> 35
		sum = sum&(1<<35-1)<<5 ^ uint64(symbol)
		for bit, generator := range checksumGenerators {
			sum ^= top >> bit & 1 * generator
		}
	}
	// Each character gives its place in a row of 32. The rows of every three give one symbol more.
	rows := 0
	for i, char := range descriptor {
		place := strings.IndexRune(descriptorAlphabet, char)
		add(place % 32)
		rows = 3*rows + place/32
		if i%3 == 2 || i == len(descriptor)-1 {
			add(rows)
			rows = 0
		}
	}
	var checksum [8]byte
	for range checksum {
		add(0)
	}
	for i := range checksum {
		checksum[i] = checksumAlphabet[(sum^1)>>(35-5*i)&31]
	}
	return descriptor + "#" + string(checksum[:])
}
