package invoice

import (
	"errors"
	"fmt"
	"strings"
)

// This is BIP 173 without its limit on length. An invoice is ten times as long as an address, and btcd's package, which takes
// each bit in turn, cost a hub 3% of a payment through the API. The tests hold this to that package.

const (
	alphabet     = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
	checksumSize = 6
)

// wordOf has one more than each character's value, and feedback what the five bits that leave a checksum add to it.
var wordOf, feedback = func() (wordOf [256]byte, feedback [32]uint32) {
	for word := range byte(len(alphabet)) {
		wordOf[alphabet[word]] = word + 1
		for bit, term := range [...]uint32{0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3} {
			feedback[word] ^= term * uint32(word>>bit&1)
		}
	}
	return wordOf, feedback
}()

type checksum uint32

func (c checksum) add(word byte) checksum {
	return c&0x1ffffff<<5 ^ checksum(word) ^ checksum(feedback[c>>25&31])
}

func checksumOf(prefix string, words []byte) checksum {
	c := checksum(1)
	for i := range len(prefix) {
		c = c.add(prefix[i] >> 5)
	}
	c = c.add(0)
	for i := range len(prefix) {
		c = c.add(prefix[i] & 31)
	}
	for _, word := range words {
		c = c.add(word)
	}
	return c
}

// encodeBech32 takes a prefix in lower case, and words of five bits.
func encodeBech32(prefix string, words []byte) string {
	text := append(append(make([]byte, 0, len(prefix)+1+len(words)+checksumSize), prefix...), '1')
	for _, word := range words {
		text = append(text, alphabet[word])
	}
	c := checksumOf(prefix, words)
	for range checksumSize {
		c = c.add(0)
	}
	for i := checksumSize - 1; i >= 0; i-- {
		text = append(text, alphabet[(c^1)>>(5*i)&31])
	}
	return string(text)
}

// decodeBech32 takes printable ASCII.
func decodeBech32(text string) (prefix string, words []byte, err error) {
	lower := strings.ToLower(text)
	if lower != text && strings.ToUpper(text) != text {
		return "", nil, errors.New("not bech32: it mixes upper case and lowercase")
	}
	separator := strings.LastIndexByte(lower, '1')
	if separator < 1 || len(lower)-separator <= checksumSize {
		return "", nil, errors.New("not bech32: it has no separator before its checksum")
	}
	prefix, words = lower[:separator], []byte(lower[separator+1:])
	for i, char := range words {
		if wordOf[char] == 0 {
			return "", nil, fmt.Errorf("not bech32: %q is not in its charset", char)
		}
		words[i] = wordOf[char] - 1
	}
	if checksumOf(prefix, words) != 1 {
		return "", nil, errors.New("the checksum is wrong: it was mistyped or cut short")
	}
	return prefix, words[:len(words)-checksumSize], nil
}
