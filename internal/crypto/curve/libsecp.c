#include "libsecp.h"

#include <string.h>

// Only curve_init writes to the context, so all threads can share it.
static secp256k1_context *ctx;

int curve_init(const uint8_t *seed) {
	ctx = secp256k1_context_create(CONTEXT_NONE);
	return secp256k1_context_randomize(ctx, seed);
}

// Parsing takes a square root, and neighbouring jobs often share a key, so the last one is kept.
typedef struct {
	int valid;
	uint8_t bytes[33];
	secp256k1_pubkey key;
} last_parsed;

static int parse(last_parsed *last, secp256k1_pubkey *key, const uint8_t *p) {
	if (!last->valid || memcmp(last->bytes, p, 33) != 0) {
		memcpy(last->bytes, p, 33);
		last->valid = secp256k1_ec_pubkey_parse(ctx, &last->key, p, 33);
	}
	*key = last->key;
	return last->valid;
}

static int compress(uint8_t *out, const secp256k1_pubkey *key) {
	size_t len = 33;
	return secp256k1_ec_pubkey_serialize(ctx, out, &len, key, EC_COMPRESSED);
}

static int sum(uint8_t *out, const secp256k1_pubkey *a, const secp256k1_pubkey *b) {
	const secp256k1_pubkey *terms[] = {a, b};
	secp256k1_pubkey total;
	return secp256k1_ec_pubkey_combine(ctx, &total, terms, 2) && compress(out, &total);
}

static int mul_secret(uint8_t *out, const secp256k1_pubkey *key, const uint8_t *secret) {
	uint8_t full[65];
	size_t len = sizeof full;
	if (!secp256k1_ec_pubkey_serialize(ctx, full, &len, key, EC_UNCOMPRESSED) ||
	    !secp256k1_ext_scalar_mul(ctx, full + 1, secret)) {
		return 0;
	}
	// Compressed by hand, because the library's serializer branches on the point.
	out[0] = 2 | (full[64] & 1);
	memcpy(out + 1, full + 1, 32);
	return 1;
}

// The library asks again if a nonce is unusable, as zero is.
static int given_nonce(uint8_t *nonce, const uint8_t *hash, const uint8_t *secret, const uint8_t *algorithm, void *given, unsigned attempt) {
	if (attempt > 0) {
		return secp256k1_nonce_function_rfc6979(nonce, hash, secret, algorithm, NULL, attempt - 1);
	}
	memcpy(nonce, given, 32);
	return 1;
}

static int run(curve_job *j, last_parsed *last) {
	secp256k1_pubkey a, b;
	secp256k1_ecdsa_signature sig;
	switch (j->kind) {
	case KIND_PUBLIC:
		return secp256k1_ec_pubkey_create(ctx, &a, j->x) && compress(j->p, &a);
	case KIND_TWEAK_ADD:
		if (!parse(last, &a, j->p)) {
			return 0;
		}
		// The fixed-base table is faster than the library's tweak_add, but refuses a zero.
		if (secp256k1_ec_pubkey_create(ctx, &b, j->x)) {
			return sum(j->p, &a, &b);
		}
		return secp256k1_ec_pubkey_tweak_add(ctx, &a, j->x) && compress(j->p, &a);
	case KIND_COMBINE:
		return parse(last, &a, j->p) && secp256k1_ec_pubkey_tweak_mul(ctx, &a, j->x) &&
		       parse(last, &b, j->q) && secp256k1_ec_pubkey_tweak_mul(ctx, &b, j->y) && sum(j->p, &a, &b);
	case KIND_MUL_ADD:
		return parse(last, &a, j->p) && secp256k1_ec_pubkey_tweak_mul(ctx, &a, j->x) &&
		       secp256k1_ec_pubkey_create(ctx, &b, j->y) && sum(j->p, &a, &b);
	case KIND_MUL:
		return parse(last, &a, j->p) && mul_secret(j->p, &a, j->x);
	case KIND_SIGN:
		return secp256k1_ecdsa_sign(ctx, &sig, j->y, j->x, given_nonce, j->nonce) &&
		       secp256k1_ecdsa_signature_serialize_compact(ctx, j->sig, &sig);
	case KIND_VERIFY:
		return parse(last, &a, j->p) && secp256k1_ecdsa_signature_parse_compact(ctx, &sig, j->sig) &&
		       secp256k1_ecdsa_verify(ctx, &sig, j->y, &a);
	case KIND_VALID:
		return parse(last, &a, j->p);
	}
	return 0;
}

void curve_run(curve_job *jobs, size_t n) {
	last_parsed last = {0};
	for (size_t i = 0; i < n; i++) {
		jobs[i].ok = run(&jobs[i], &last);
	}
}

int curve_valid_point(const uint8_t *p) {
	secp256k1_pubkey key;
	return secp256k1_ec_pubkey_parse(ctx, &key, p, 33);
}

size_t curve_to_der(uint8_t *der, size_t room, const uint8_t *sig) {
	secp256k1_ecdsa_signature parsed;
	// Out of range, it parses as zeros, which still serialize and never verify.
	secp256k1_ecdsa_signature_parse_compact(ctx, &parsed, sig);
	return secp256k1_ecdsa_signature_serialize_der(ctx, der, &room, &parsed) ? room : 0;
}

int curve_from_der(uint8_t *sig, const uint8_t *der, size_t len) {
	secp256k1_ecdsa_signature parsed;
	return secp256k1_ecdsa_signature_parse_der(ctx, &parsed, der, len) &&
	       secp256k1_ecdsa_signature_serialize_compact(ctx, sig, &parsed);
}
