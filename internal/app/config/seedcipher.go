package config

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"unicode/utf8"

	"golang.org/x/crypto/argon2"
	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/text/unicode/norm"
)

// An encrypted seed is a label and then, in base64, a salt, the ciphertext and a checksum of those two. The label's
// version fixes the cost of the key, so that no file can ask for more. docs/seed.md describes the format.
const (
	encryptedMark  = "spliced-encrypted-seed-"
	encryptedLabel = encryptedMark + "1:"
	saltBytes      = 16

	// These are RFC 9106's Argon2id parameters for hosts with little memory, as phones are.
	argonPasses, argonKiB, argonLanes = 3, 64 << 10, 4
)

// MinPasswordLength is in characters. Whoever has the file can guess without limit.
const MinPasswordLength = 12

// Why an encrypted seed was not opened.
var (
	ErrNoPassword    = errors.New("the seed is encrypted, and needs its password")
	ErrWrongPassword = errors.New("the seed's password is wrong")

	errSeedDamaged = errors.New("the encrypted seed is damaged; put back a copy, or write the seed's words in its place")
	errSeedVersion = errors.New("the seed was encrypted by a later release")
)

// CheckPassword refuses a new password that is too short, or that could not be typed or read from a file again.
func CheckPassword(password string) error {
	switch password = strings.TrimSpace(password); {
	case !utf8.ValidString(password) || strings.ContainsAny(password, "\r\n\ufffd"):
		return errors.New("the seed's password must be one line of text")
	case utf8.RuneCountInString(password) < MinPasswordLength:
		return fmt.Errorf("the seed's password must have at least %d characters", MinPasswordLength)
	}
	return nil
}

// seedCipher returns a nonce of zeros, since each salt gives a key that encrypts once.
func seedCipher(password string, salt []byte) (_ cipher.AEAD, nonce []byte) {
	typed := norm.NFKD.String(strings.TrimSpace(password)) // Keyboards differ in how they compose accents.
	key := argon2.IDKey([]byte(typed), salt, argonPasses, argonKiB, argonLanes, chacha20poly1305.KeySize)
	aead, _ := chacha20poly1305.New(key) // It fails only for a wrong length.
	return aead, make([]byte, aead.NonceSize())
}

func encryptSeed(text, password string) string {
	data := make([]byte, saltBytes)
	rand.Read(data)
	aead, nonce := seedCipher(password, data)
	data = aead.Seal(data, nonce, []byte(text), []byte(encryptedLabel))
	return encryptedLabel + base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// encryptedSeed is a salt and a ciphertext.
type encryptedSeed []byte

// parseEncryptedSeed uses the checksum, so that nobody hunts for another password when the file is at fault.
func parseEncryptedSeed(text string) (encryptedSeed, error) {
	encoded, known := strings.CutPrefix(text, encryptedLabel)
	if !known {
		return nil, errSeedVersion
	}
	data, err := base64.StdEncoding.DecodeString(encoded)
	end := len(data) - crc32.Size
	if err != nil || end < saltBytes || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return nil, errSeedDamaged
	}
	return data[:end], nil
}

func (e encryptedSeed) decrypt(password string) (string, error) {
	aead, nonce := seedCipher(password, e[:saltBytes])
	text, err := aead.Open(nil, nonce, e[saltBytes:], []byte(encryptedLabel))
	if err != nil {
		return "", ErrWrongPassword
	}
	return string(text), nil
}
