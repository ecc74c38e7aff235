# docker build -t tidemark .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /image/usr/bin/tidemark ./cmd/tidemark \
	&& install -d -m 1777 /image/tmp \
	&& install -d -m 700 -o 65532 -g 65532 /image/var/lib/tidemark

FROM scratch
COPY --from=build /image /
USER 65532:65532
WORKDIR /var/lib/tidemark
VOLUME /var/lib/tidemark
EXPOSE 7000 7100 7200
ENTRYPOINT ["/usr/bin/tidemark"]
