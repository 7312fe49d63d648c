package noise

import "encoding/binary"

// A frame is a message's length and then the message, each sealed with ChaCha20-Poly1305 under its own nonce.

// sealFrame appends a message's frame to dst.
func (s *cipherState) sealFrame(dst, message []byte) []byte {
	length := binary.BigEndian.AppendUint16(dst, uint16(len(message)))[len(dst):]
	return s.seal(s.seal(dst, length, nil), message, nil)
}

// openHeader returns the size of the frame that input begins with.
func (s *cipherState) openHeader(input []byte) (int, error) {
	length, err := s.open(input[:0], input[:headerSize], nil)
	if err != nil {
		return 0, err
	}
	return headerSize + int(binary.BigEndian.Uint16(length)) + tagSize, nil
}
