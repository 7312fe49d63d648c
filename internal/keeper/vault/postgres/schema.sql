-- Fronts that start together take turns.
select pg_advisory_xact_lock(hashtext('spliced vault'));

create table if not exists vault_store (
    single    boolean primary key default true check (single),
    version   integer not null,
    -- The public key of the vault, so that no other is started on its wallets.
    owner     bytea   not null,
    -- The last vault.Rollback that was declared.
    rollback  bigint  not null default 0,
    -- The server's history, as a front last found it. See rollback.go.
    history   text    not null default ''
);

create table if not exists vault_tokens (
    name text primary key,
    used bigint not null
);

-- Each write updates a row, and the spare room keeps that within its page.
create table if not exists vault_accounts (
    id      bytea primary key,
    number  bigint not null,
    hash    bytea  not null,
    account bytea  not null
) with (fillfactor = 70);

create table if not exists vault_entries (
    id     bytea,
    number bigint,
    size   integer not null,
    entry  bytea   not null,
    primary key (id, number)
);

create table if not exists vault_marks (
    id      bytea,
    machine integer,
    mark    bytea,
    primary key (id, machine)
);

-- These have a row for each run of a front, and for each of its counters. See rollback.go.
create table if not exists vault_fronts (
    run     text primary key,
    history text not null,
    seen    timestamptz not null
);

create table if not exists vault_counters (
    run     text,
    counter integer,
    count   bigint not null,
    primary key (run, counter)
) with (fillfactor = 10);
