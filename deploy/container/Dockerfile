# From the root of a clone: docker build -f deploy/container/Dockerfile -t tombline .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
# The build context omits the other tracked files, for which Go would add +dirty to the version.
RUN git ls-files -z ':!client' ':!cmd' ':!go.mod' ':!go.sum' ':!internal' | git update-index -z --skip-worktree --stdin
ARG TARGETARCH
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -ldflags='-s -w' -o /output/ ./cmd/tombline

FROM scratch
# The roots verify the URL of machine_check.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /output/tombline /usr/local/bin/
USER 65532:65532
EXPOSE 4317 4318 4319
ENTRYPOINT ["/usr/local/bin/tombline"]
