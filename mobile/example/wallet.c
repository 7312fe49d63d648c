// A wallet that buys its first channel with a payment, pays an invoice, and starts again with a watchtower.
// It is then restored from its vault, as on a new phone, and is paid once more.
// Usage: wallet VAULT VAULT_TOKEN TOWER TOWER_TOKEN DIR CHAIN_URL HUB_ID HUB_ADDRESS INVOICE
//
// An app would use a JSON library where this example searches the text.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "spliced.h"

enum { TIMEOUT_MS = 120000 };

static void must(char *failure) {
	if (failure) {
		fprintf(stderr, "%s\n", failure);
		exit(1);
	}
}

// field returns a value that lasts until its next call.
static const char *field(const char *json, const char *quoted_name) {
	static char value[2048];
	const char *at = strstr(json, quoted_name);
	return at && sscanf(at + strlen(quoted_name), "%*[: \"]%2047[^\",}]", value) == 1 ? value : "";
}

// A request with an idempotency key is safe to repeat.
static char *insist(spliced_node node, const char *method, const char *request) {
	for (;; sleep(1)) {
		char *answer, *failure = spliced_call(node, method, request, TIMEOUT_MS, &answer);
		if (!failure || strcmp(field(failure, "\"retryable\""), "true") != 0) {
			must(failure);
			return answer;
		}
		fprintf(stderr, "%s\n", failure);
		spliced_free(failure);
	}
}

// be_paid prints a new invoice, and waits for its payment.
static void be_paid(spliced_node node, const char *request) {
	spliced_stream events;
	must(spliced_open(node, "SubscribeEvents", "{\"from_start\": true}", &events));
	char hash[65], *answer = insist(node, "CreateInvoice", request);
	snprintf(hash, sizeof hash, "%.64s", field(answer, "\"payment_hash\""));
	printf("Pay %s\n", field(answer, "\"text\""));
	fflush(stdout);
	while (!strstr(answer, "INVOICE_STATUS_PAID") || !strstr(answer, hash)) {
		spliced_free(answer);
		must(spliced_next(events, &answer));
	}
	spliced_free(answer);
	spliced_close(events);
}

static void check_paid(spliced_node node, const char *request) {
	char *answer = insist(node, "GetPayment", request);
	if (strcmp(field(answer, "\"status\""), "PAYMENT_STATUS_SUCCEEDED") != 0) {
		must(answer);
	}
	spliced_free(answer);
}

static void await_guard(spliced_node node) {
	for (int guarded = 0; !guarded; sleep(1)) {
		char *answer = insist(node, "ListChannels", NULL);
		guarded = strstr(answer, "GUARD_STATUS_GUARDED") != NULL;
		spliced_free(answer);
	}
}

int main(int argc, char **argv) {
	if (argc != 10) {
		must("usage: wallet VAULT VAULT_TOKEN TOWER TOWER_TOKEN DIR CHAIN_URL HUB_ID HUB_ADDRESS INVOICE");
	}
	char chain[4096], json[4096], state_dir[4096], new_dir[4096], *dir = argv[5], *words = spliced_new_phrase();
	snprintf(state_dir, sizeof state_dir, "%s.state", dir);
	snprintf(chain, sizeof chain, "{\"url\": \"%s\", \"vault\": \"%s\", \"vault_token\": \"%s\"}", argv[6], argv[1], argv[2]);
	must(spliced_create(dir, chain, words, NULL));

	spliced_node node;
	must(spliced_start(dir, state_dir, words, NULL, TIMEOUT_MS, &node));
	snprintf(json, sizeof json, "{\"node_id\": \"%s\", \"addresses\": [\"%s\"], \"wait\": true}", argv[7], argv[8]);
	spliced_free(insist(node, "ConnectPeer", json));
	spliced_free(insist(node, "WaitCurrent", NULL));

	be_paid(node, "{\"idempotency_key\": \"first\", \"amount_msat\": 200000000,"
		"\"buy_channel\": {\"opening_fee_limit_msat\": 50000000, \"trust_unconfirmed\": true}}");

	snprintf(json, sizeof json, "{\"idempotency_key\": \"tea\", \"invoice\": \"%s\"}", argv[9]);
	char *answer = insist(node, "PayInvoice", json);
	snprintf(json, sizeof json, "{\"payment_hash\": \"%s\"}", field(answer, "\"payment_hash\""));
	spliced_free(answer);
	spliced_free(insist(node, "HandleWake", NULL));
	must(spliced_stop(node));
	char *refusal = spliced_call(node, "GetInfo", NULL, TIMEOUT_MS, &answer);
	if (!refusal || answer) {
		must("a handle that had been ended was accepted");
	}
	spliced_free(refusal);

	refusal = spliced_set_tower(dir, "no address", argv[4]);
	if (!refusal) {
		must("a tower with a bad address was accepted");
	}
	spliced_free(refusal);
	must(spliced_set_tower(dir, argv[3], argv[4]));
	must(spliced_start(dir, state_dir, words, NULL, TIMEOUT_MS, &node));
	check_paid(node, json);
	await_guard(node);
	must(spliced_stop(node));

	snprintf(new_dir, sizeof new_dir, "%s.new", dir);
	snprintf(state_dir, sizeof state_dir, "%s.new.state", dir);
	must(spliced_restore_from_vault(new_dir, chain, words, NULL, NULL, TIMEOUT_MS, &answer));
	printf("Restored %s sat\n", field(answer, "\"balance_sat\""));
	spliced_free(answer);
	must(spliced_start(new_dir, state_dir, words, NULL, TIMEOUT_MS, &node));
	check_paid(node, json);
	be_paid(node, "{\"idempotency_key\": \"second\", \"amount_msat\": 1000000,"
		"\"buy_channel\": {\"opening_fee_limit_msat\": 1, \"trust_unconfirmed\": true}}");
	spliced_free(words);
	must(spliced_stop(node));
	puts("The C wallet was paid, has paid, has started again with a tower, and was paid after a restore.");
}
