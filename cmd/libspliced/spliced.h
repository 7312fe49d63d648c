// spliced.h is the interface of libspliced, a Lightning node for wallets. docs/bindings.md is its manual.
//
// All text is UTF-8, and NULL is taken for an empty text. A function that can fail returns NULL, or else the
// error as JSON. The caller frees each error and each answer with spliced_free. Functions block, and may be
// called from several threads at once.
#ifndef SPLICED_H
#define SPLICED_H

#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef const char *spliced_text;

// A handle is never zero, and never given out twice. One that has been ended gives an error.
typedef uint64_t spliced_node;
typedef uint64_t spliced_stream;

void spliced_free(char *text);

// spliced_new_phrase returns 24 new words.
char *spliced_new_phrase(void);
char *spliced_check_phrase(spliced_text words);

char *spliced_create(spliced_text dir, spliced_text chain, spliced_text words, spliced_text passphrase);
char *spliced_restore(spliced_text dir, spliced_text chain, spliced_text words, spliced_text passphrase, int32_t height);
char *spliced_restore_backup(spliced_text dir, spliced_text chain, spliced_text words, spliced_text passphrase, spliced_text file);
char *spliced_declare_stale(spliced_text dir);
char *spliced_dismiss_unread(spliced_text dir);
char *spliced_set_vault(spliced_text dir, spliced_text state_dir, spliced_text words, spliced_text passphrase,
                        spliced_text vault, spliced_text token, int32_t accept_risk, int32_t timeout_ms);
char *spliced_set_tower(spliced_text dir, spliced_text address, spliced_text token);
char *spliced_set_electrum(spliced_text dir, spliced_text chain);

// In the functions below, the last pointer takes the result, and must not be NULL. A failure sets the result to zero or NULL.
char *spliced_inspect_vault(spliced_text chain, spliced_text words, spliced_text passphrase, int32_t timeout_ms, char **state);
// if_open is "resume", "close", or empty to restore only a sealed state.
char *spliced_restore_from_vault(spliced_text dir, spliced_text chain, spliced_text words, spliced_text passphrase,
                                 spliced_text if_open, int32_t timeout_ms, char **state);
char *spliced_start(spliced_text dir, spliced_text state_dir, spliced_text words, spliced_text passphrase, int32_t timeout_ms, spliced_node *node);
char *spliced_call(spliced_node node, spliced_text method, spliced_text request, int32_t timeout_ms, char **answer);
char *spliced_stop(spliced_node node);

char *spliced_open(spliced_node node, spliced_text method, spliced_text request, spliced_stream *stream);
// spliced_next gives a NULL message at the end of a stream that is whole.
char *spliced_next(spliced_stream stream, char **message);
void spliced_close(spliced_stream stream);

#ifdef __cplusplus
}
#endif

#endif
