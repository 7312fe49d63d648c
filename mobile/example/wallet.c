// A wallet that buys its first channel with a payment, pays an invoice, and starts again.
// Usage: wallet DIR CHAIN_URL HUB_ID HUB_ADDRESS INVOICE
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

int main(int argc, char **argv) {
	if (argc != 6) {
		must("usage: wallet DIR CHAIN_URL HUB_ID HUB_ADDRESS INVOICE");
	}
	char json[4096], state_dir[4096], *dir = argv[1], *words = spliced_new_phrase();
	snprintf(state_dir, sizeof state_dir, "%s.state", dir);
	snprintf(json, sizeof json, "{\"url\": \"%s\"}", argv[2]);
	must(spliced_create(dir, json, words, NULL));

	spliced_node node;
	must(spliced_start(dir, state_dir, words, NULL, TIMEOUT_MS, &node));
	snprintf(json, sizeof json, "{\"node_id\": \"%s\", \"addresses\": [\"%s\"], \"wait\": true}", argv[3], argv[4]);
	spliced_free(insist(node, "ConnectPeer", json));
	spliced_free(insist(node, "WaitCurrent", NULL));

	spliced_stream events;
	must(spliced_open(node, "SubscribeEvents", "{\"from_start\": true}", &events));
	char *answer = insist(node, "CreateInvoice", "{\"idempotency_key\": \"first\", \"amount_msat\": 200000000,"
		"\"buy_channel\": {\"opening_fee_limit_msat\": 50000000, \"trust_unconfirmed\": true}}");
	printf("Pay %s\n", field(answer, "\"text\""));
	fflush(stdout);
	while (!strstr(answer, "INVOICE_STATUS_PAID")) {
		spliced_free(answer);
		must(spliced_next(events, &answer));
	}
	spliced_free(answer);
	spliced_close(events);

	snprintf(json, sizeof json, "{\"idempotency_key\": \"tea\", \"invoice\": \"%s\"}", argv[5]);
	answer = insist(node, "PayInvoice", json);
	snprintf(json, sizeof json, "{\"payment_hash\": \"%s\"}", field(answer, "\"payment_hash\""));
	spliced_free(answer);
	spliced_free(insist(node, "Leave", NULL));
	must(spliced_stop(node));
	char *refusal = spliced_call(node, "GetInfo", NULL, TIMEOUT_MS, &answer);
	if (!refusal || answer) {
		must("a handle that had been ended was accepted");
	}
	spliced_free(refusal);

	must(spliced_start(dir, state_dir, words, NULL, TIMEOUT_MS, &node));
	answer = insist(node, "GetPayment", json);
	if (strcmp(field(answer, "\"status\""), "PAYMENT_STATUS_SUCCEEDED") != 0) {
		must(answer);
	}
	spliced_free(answer);
	spliced_free(words);
	must(spliced_stop(node));
	puts("The C wallet was paid, has paid, and has started again.");
}
