// Package acceptance tests real server processes through their public
// interfaces, over loopback TLS. It has only tests.
package acceptance
