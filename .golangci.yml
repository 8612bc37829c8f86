version: "2"

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - errorlint
    - misspell
    - nolintlint
    - unconvert
    - wastedassign
  settings:
    errcheck:
      exclude-functions:
        - (net.Conn).SetDeadline # it fails only on a closed connection, and then so does the next read or write
        - (net.Conn).SetReadDeadline
        - (net.Conn).SetWriteDeadline
  exclusions:
    presets: [std-error-handling] # Close, Flush, Remove and Print need no check

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

formatters:
  enable: [gofmt]
