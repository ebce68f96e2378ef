// Package hugepage asks Linux to map a server's memory with huge pages. A server that handles small requests touches
// thousands of pages for each, and in a virtual machine every TLB miss walks two page tables. See journal/decisions/device-path.md.
//
// The functions are only advice: they do nothing on other systems, or if the kernel has no transparent huge pages.
package hugepage
