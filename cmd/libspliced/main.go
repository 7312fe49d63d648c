// Command libspliced is package mobile as a C library, for -buildmode=c-shared or c-archive. spliced.h declares its
// functions, and the compiler checks these against that.
package main

// #include <stdlib.h>
// #include "spliced.h"
import "C"

import (
	"unsafe"

	"harborlane.example/spliced/mobile"
)

func main() {}

var (
	nodes   handles[mobile.Node]
	streams handles[mobile.Stream]
)

func text(t C.spliced_text) string { return C.GoString(t) }

func failure(err error) *C.char {
	if err == nil {
		return nil
	}
	return C.CString(err.Error())
}

func deliver(to **C.char, result string, err error) *C.char {
	*to = nil
	if result != "" {
		*to = C.CString(result)
	}
	return failure(err)
}

//export spliced_free
func spliced_free(t *C.char) { C.free(unsafe.Pointer(t)) }

//export spliced_new_phrase
func spliced_new_phrase() *C.char { return C.CString(mobile.NewPhrase()) }

//export spliced_check_phrase
func spliced_check_phrase(words C.spliced_text) *C.char {
	return failure(mobile.CheckPhrase(text(words)))
}

//export spliced_create
func spliced_create(dir, chain, words, passphrase C.spliced_text) *C.char {
	return failure(mobile.Create(text(dir), text(chain), text(words), text(passphrase)))
}

//export spliced_restore
func spliced_restore(dir, chain, words, passphrase C.spliced_text, height C.int32_t) *C.char {
	return failure(mobile.Restore(text(dir), text(chain), text(words), text(passphrase), int32(height)))
}

//export spliced_restore_backup
func spliced_restore_backup(dir, chain, words, passphrase, file C.spliced_text) *C.char {
	return failure(mobile.RestoreBackup(text(dir), text(chain), text(words), text(passphrase), text(file)))
}

//export spliced_dismiss_unread
func spliced_dismiss_unread(dir C.spliced_text) *C.char {
	return failure(mobile.DismissUnread(text(dir)))
}

//export spliced_inspect_vault
func spliced_inspect_vault(chain, words, passphrase C.spliced_text, timeoutMs C.int32_t, state **C.char) *C.char {
	found, err := mobile.InspectVault(text(chain), text(words), text(passphrase), int32(timeoutMs))
	return deliver(state, found, err)
}

//export spliced_restore_from_vault
func spliced_restore_from_vault(dir, chain, words, passphrase, ifOpen C.spliced_text, timeoutMs C.int32_t, state **C.char) *C.char {
	found, err := mobile.RestoreFromVault(text(dir), text(chain), text(words), text(passphrase), text(ifOpen), int32(timeoutMs))
	return deliver(state, found, err)
}

//export spliced_set_vault
func spliced_set_vault(dir, stateDir, words, passphrase, vault, token C.spliced_text, acceptRisk, timeoutMs C.int32_t) *C.char {
	return failure(mobile.SetVault(text(dir), text(stateDir), text(words), text(passphrase), text(vault), text(token), acceptRisk != 0, int32(timeoutMs)))
}

//export spliced_declare_stale
func spliced_declare_stale(dir C.spliced_text) *C.char {
	return failure(mobile.DeclareStale(text(dir)))
}

//export spliced_set_tower
func spliced_set_tower(dir, address, token C.spliced_text) *C.char {
	return failure(mobile.SetTower(text(dir), text(address), text(token)))
}

//export spliced_set_electrum
func spliced_set_electrum(dir, chain C.spliced_text) *C.char {
	return failure(mobile.SetElectrum(text(dir), text(chain)))
}

//export spliced_start
func spliced_start(dir, stateDir, words, passphrase C.spliced_text, timeoutMs C.int32_t, node *C.spliced_node) *C.char {
	n, err := mobile.Start(text(dir), text(stateDir), text(words), text(passphrase), int32(timeoutMs))
	*node = C.spliced_node(nodes.add(n))
	return failure(err)
}

//export spliced_call
func spliced_call(node C.spliced_node, method, request C.spliced_text, timeoutMs C.int32_t, answer **C.char) *C.char {
	n := nodes.get(uint64(node))
	if n == nil {
		return deliver(answer, "", errNoHandle)
	}
	result, err := n.Call(text(method), text(request), int32(timeoutMs))
	return deliver(answer, result, err)
}

//export spliced_stop
func spliced_stop(node C.spliced_node) *C.char {
	n := nodes.remove(uint64(node))
	if n == nil {
		return failure(errNoHandle)
	}
	return failure(n.Stop())
}

//export spliced_open
func spliced_open(node C.spliced_node, method, request C.spliced_text, stream *C.spliced_stream) *C.char {
	*stream = 0
	n := nodes.get(uint64(node))
	if n == nil {
		return failure(errNoHandle)
	}
	s, err := n.Open(text(method), text(request))
	*stream = C.spliced_stream(streams.add(s))
	return failure(err)
}

//export spliced_next
func spliced_next(stream C.spliced_stream, message **C.char) *C.char {
	s := streams.get(uint64(stream))
	if s == nil {
		return deliver(message, "", errNoHandle)
	}
	result, err := s.Next()
	return deliver(message, result, err)
}

//export spliced_close
func spliced_close(stream C.spliced_stream) {
	s := streams.remove(uint64(stream))
	if s != nil {
		s.Close()
	}
}
