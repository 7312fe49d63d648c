package destination

import (
	"fmt"
	"strings"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/txscript/v2"
)

// AddressScript returns the script that an address stands for, or refuses the address.
func AddressScript(text string, params *chaincfg.Params) ([]byte, error) {
	text = strings.TrimSpace(text)
	decoded, err := address.DecodeAddress(text, params)
	if err != nil || !decoded.IsForNet(params) {
		return nil, fmt.Errorf("%.200q is not a %s address", text, params.Name)
	}
	// The library drops the version of a 20-byte witness program, and takes a bare key for an address.
	if again := decoded.EncodeAddress(); again != text && again != strings.ToLower(text) {
		return nil, fmt.Errorf("%.200q is not a standard address", text)
	}
	return txscript.PayToAddrScript(decoded)
}
