// The part of libsecp256k1's interface that we use, and our own code on top of it. The library is
// compiled by a Go module whose headers lie in the module cache, where no #include can name them.
#pragma once

#include <stddef.h>
#include <stdint.h>

typedef struct secp256k1_context_struct secp256k1_context;
typedef struct { uint8_t data[64]; } secp256k1_pubkey;
typedef struct { uint8_t data[64]; } secp256k1_ecdsa_signature;

enum { CONTEXT_NONE = 1, EC_UNCOMPRESSED = 2, EC_COMPRESSED = 258 };

secp256k1_context *secp256k1_context_create(unsigned flags);
int secp256k1_context_randomize(secp256k1_context *, const uint8_t *seed);

int secp256k1_ec_pubkey_parse(const secp256k1_context *, secp256k1_pubkey *, const uint8_t *in, size_t len);
int secp256k1_ec_pubkey_serialize(const secp256k1_context *, uint8_t *out, size_t *len, const secp256k1_pubkey *, unsigned flags);
int secp256k1_ec_pubkey_create(const secp256k1_context *, secp256k1_pubkey *, const uint8_t *secret);
int secp256k1_ec_pubkey_tweak_add(const secp256k1_context *, secp256k1_pubkey *, const uint8_t *tweak);
int secp256k1_ec_pubkey_tweak_mul(const secp256k1_context *, secp256k1_pubkey *, const uint8_t *tweak);
int secp256k1_ec_pubkey_combine(const secp256k1_context *, secp256k1_pubkey *out, const secp256k1_pubkey *const *in, size_t n);

int secp256k1_ecdsa_signature_parse_compact(const secp256k1_context *, secp256k1_ecdsa_signature *, const uint8_t *in);
int secp256k1_ecdsa_signature_parse_der(const secp256k1_context *, secp256k1_ecdsa_signature *, const uint8_t *in, size_t len);
int secp256k1_ecdsa_signature_serialize_compact(const secp256k1_context *, uint8_t *out, const secp256k1_ecdsa_signature *);
int secp256k1_ecdsa_signature_serialize_der(const secp256k1_context *, uint8_t *out, size_t *len, const secp256k1_ecdsa_signature *);
typedef int (*secp256k1_nonce_function)(uint8_t *nonce, const uint8_t *hash, const uint8_t *secret, const uint8_t *algorithm, void *data, unsigned attempt);
extern const secp256k1_nonce_function secp256k1_nonce_function_rfc6979;
int secp256k1_ecdsa_sign(const secp256k1_context *, secp256k1_ecdsa_signature *, const uint8_t *hash, const uint8_t *secret, secp256k1_nonce_function, const void *nonce_data);
int secp256k1_ecdsa_verify(const secp256k1_context *, const secp256k1_ecdsa_signature *, const uint8_t *hash, const secp256k1_pubkey *);

// The bundling module leaves out the library's ECDH and adds this: a constant-time multiplication
// of the point whose x and y are in xy, in place.
int secp256k1_ext_scalar_mul(const secp256k1_context *, uint8_t *xy, const uint8_t *secret);

// These mirror kind and job in batch.go.
enum { KIND_PUBLIC, KIND_TWEAK_ADD, KIND_COMBINE, KIND_MUL_ADD, KIND_MUL, KIND_SIGN, KIND_VERIFY, KIND_VALID };
typedef struct {
	uint8_t kind, ok, recurs;
	uint8_t p[33], q[33];
	uint8_t x[32], y[32];
	uint8_t sig[64];
	uint8_t nonce[32];
} curve_job;

int curve_init(const uint8_t *seed);
void curve_run(curve_job *jobs, size_t n);
int curve_valid_point(const uint8_t *p);
size_t curve_to_der(uint8_t *der, size_t room, const uint8_t *sig);
int curve_from_der(uint8_t *sig, const uint8_t *der, size_t len);
