version: v2
managed:
  enabled: true
  override:
    - file_option: go_package_prefix
      value: github.com/vuong-health-commons/fedfence/api
plugins:
  - local: [go, run, google.golang.org/protobuf/cmd/protoc-gen-go]
    out: api
    opt: paths=source_relative
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-connect-go]
    out: api
    opt: [paths=source_relative, simple]
