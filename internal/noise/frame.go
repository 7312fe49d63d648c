package noise

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/crypto/poly1305" //nolint:staticcheck // It is deprecated for use alone, and this is RFC 8439's use.
)

// A frame is a message's length and then the message, each sealed with ChaCha20-Poly1305 under its own nonce.
// Where the processor has AVX-512, one pass makes the keystream for both. See journal/sessions.md.

// laneBody is the longest message that one pass covers. The library takes the longer ones.
const laneBody = 13 * 64

var errForged = errors.New("message authentication failed")

// keystream is sixteen blocks: the first two for one nonce, and the first fourteen for the next.
type keystream struct {
	lengthKey [32]byte
	_         [32]byte
	length    [64]byte
	bodyKey   [32]byte
	_         [32]byte
	body      [laneBody]byte
}

// authenticated lays out what Poly1305 covers, in room.
func authenticated(room, ciphertext []byte) []byte {
	padded := (len(ciphertext) + 15) &^ 15
	copy(room, ciphertext)
	clear(room[len(ciphertext) : padded+8]) // the padding, and the length of the associated data
	binary.LittleEndian.PutUint64(room[padded+8:], uint64(len(ciphertext)))
	return room[:padded+16]
}

// pass is the working memory for one frame.
type pass struct {
	keystream
	room [laneBody + 16]byte
}

func (p *pass) seal(dst, plain, stream []byte, key *[32]byte) []byte {
	end := len(dst) + len(plain)
	dst = slices.Grow(dst, len(plain)+tagSize)[:end+tagSize]
	ciphertext := dst[end-len(plain) : end]
	subtle.XORBytes(ciphertext, plain, stream)
	poly1305.Sum((*[tagSize]byte)(dst[end:]), authenticated(p.room[:], ciphertext), key)
	return dst
}

// open decrypts in place, and only what is genuine.
func (p *pass) open(sealed, stream []byte, key *[32]byte) ([]byte, error) {
	text, tag := sealed[:len(sealed)-tagSize], sealed[len(sealed)-tagSize:]
	if !poly1305.Verify((*[tagSize]byte)(tag), authenticated(p.room[:], text), key) {
		return nil, errForged
	}
	subtle.XORBytes(text, text, stream)
	return text, nil
}

// sealFrame appends a message's frame to dst.
func (s *cipherState) sealFrame(dst, message []byte) []byte {
	length := binary.BigEndian.AppendUint16(dst, uint16(len(message)))[len(dst):]
	if !hasLanes || len(message) > laneBody {
		return s.seal(s.seal(dst, length, nil), message, nil)
	}
	var p pass
	chacha(&p.keystream, &s.key, s.take(2))
	dst = p.seal(dst, length, p.length[:], &p.lengthKey)
	return p.seal(dst, message, p.body[:], &p.bodyKey)
}

// openHeader returns the size of the frame that input begins with. If it could open the message too, which it
// does in place, it says so. Otherwise that is left to open.
func (s *cipherState) openHeader(input []byte) (size int, whole bool, _ error) {
	if !hasLanes {
		length, err := s.open(input[:0], input[:headerSize], nil)
		if err != nil {
			return 0, false, err
		}
		return frameSize(length), false, nil
	}
	var p pass
	chacha(&p.keystream, &s.key, s.take(1))
	length, err := p.open(input[:headerSize], p.length[:], &p.lengthKey)
	if err != nil {
		return 0, false, err
	}
	size = frameSize(length)
	if size > min(len(input), headerSize+laneBody+tagSize) {
		return size, false, nil
	}
	s.take(1)
	_, err = p.open(input[headerSize:size], p.body[:], &p.bodyKey)
	return size, true, err
}

func frameSize(length []byte) int { return headerSize + int(binary.BigEndian.Uint16(length)) + tagSize }
