# Build it from the project's root: docker build -f deploy/Dockerfile -t spliced .
FROM golang:1.26-trixie AS build
WORKDIR /src
COPY . .
RUN go build -trimpath -buildvcs=false -o /out/ ./cmd/spliced ./cmd/splicekeeper

FROM debian:trixie-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /out/ /usr/local/bin/
RUN install -d -o 10001 -g 10001 -m 700 /var/lib/spliced /var/lib/spliced-mark
USER 10001:10001
ENV SPLICED_DIR=/var/lib/spliced XDG_STATE_HOME=/var/lib/spliced-mark
# The second volume has the freshness mark. Leave it out of backups and snapshots.
VOLUME /var/lib/spliced /var/lib/spliced-mark
# Peers, the API and the other machines.
EXPOSE 9735 9835 9935
ENTRYPOINT ["spliced"]
CMD ["run"]
