version: "2"

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - misspell
    - nolintlint
    - unconvert
    - wastedassign
  settings:
    depguard:
      rules:
        product:
          files: ["$all", "!$test", "!**/internal/lab/**", "!**/internal/testkit/**", "!**/cmd/swarmweave/lab*.go", "!**/cmd/benchmarks/**"]
          deny:
            - pkg: github.com/commonweal/swarmweave/internal/lab
              desc: the product must not know that it is being measured
            - pkg: github.com/commonweal/swarmweave/internal/testkit
              desc: it is for tests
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
