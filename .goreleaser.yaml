# scripts/release runs this, after it has built the clients' packages. It gives the commit's time,
# since GoReleaser finds none in a clone that has no remote.
version: 2
project_name: tidemark
dist: bin/release

builds:
  - main: ./cmd/tidemark
    # With no C library, one program runs on every distribution and in an empty image.
    env: [CGO_ENABLED=0]
    targets: [linux_amd64, linux_arm64, darwin_arm64]
    flags: [-trimpath, -buildvcs=true]
    # The default puts the time of the build in the program. Go records the tag and the commit by itself.
    ldflags: [-buildid=]
    mod_timestamp: "{{ .Env.SOURCE_DATE_EPOCH }}"

archives:
  - wrap_in_directory: true
    builds_info: &fixed {owner: root, group: root, mtime: "{{ .Env.COMMIT_DATE }}"}
    files:
      - {src: README.md, info: &text {<<: *fixed, mode: 0644}}
      - {src: CHANGELOG.md, info: *text}
      - {src: docs, info: *text}
      - {src: deploy, info: *text}

nfpms:
  - formats: [deb]
    maintainer: The Tidemark maintainers
    description: A key-value store for three regions, where each request picks its consistency level
    section: database
    dependencies: [passwd]
    mtime: "{{ .Env.COMMIT_DATE }}"
    contents:
      - {src: deploy/tidemark.service, dst: /usr/lib/systemd/system/tidemark.service, file_info: {mode: 0644}}
      - {src: deploy/identity.conf, dst: /usr/share/tidemark/identity.conf, file_info: {mode: 0644}}
    scripts:
      postinstall: deploy/debian/postinst

checksum:
  name_template: SHA256SUMS
  extra_files:
    - glob: bin/clients/*

snapshot:
  version_template: "1.0.0-dev.{{ .Env.SOURCE_DATE_EPOCH }}"

changelog:
  disable: true

release:
  disable: true
