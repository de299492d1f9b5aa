# The listing of ClockStub.CODE, which ClockStubTest assembles and compares. The code is position-independent.
# The vDSO's three clock functions jump here. Each returns the kernel's time minus the offset.
    .intel_syntax noprefix
    .text
clock_offset:                       # Nanoseconds. It changes only while every thread of the process is stopped.
    .quad 0

    .org 0x08
clock_gettime:                      # edi: clock ID, rsi: struct timespec *
    cmp edi, 11
    ja original
    mov eax, 0xbf3                  # VirtualClock.VIRTUAL_CLOCK_IDS
    bt eax, edi
    jnc original
1:  push rdi
    push rsi
    push [rip + clock_offset]
    call original
    pop rcx
    pop rsi
    pop rdi
    test eax, eax
    jnz 2f
    cmp rcx, [rip + clock_offset]   # A stop during the call has changed the offset: read the clock again.
    jne 1b
    mov edi, 1000000000
    mov rax, [rsi]
    mul rdi
    add rax, [rsi + 8]
    sub rax, rcx
    div rdi
    mov [rsi], rax
    mov [rsi + 8], rdx
    xor eax, eax
2:  ret

    .org 0x60, 0xcc
gettimeofday:                       # rdi: struct timeval *, rsi: struct timezone *
    xor eax, eax
    test rsi, rsi
    jz 1f
    mov [rsi], rax
1:  test rdi, rdi
    jz 2f
    push rdi
    mov rsi, rdi
    xor edi, edi                    # CLOCK_REALTIME
    call clock_gettime
    pop rdi
    mov eax, [rdi + 8]
    xor edx, edx
    mov ecx, 1000
    div ecx
    mov [rdi + 8], rax
    xor eax, eax
2:  ret

    .org 0x98, 0xcc
time:                               # rdi: time_t *
    push rdi
    push rax
    push rax
    mov rsi, rsp
    mov edi, 5                      # CLOCK_REALTIME_COARSE
    call clock_gettime
    pop rax
    pop rcx
    pop rdi
    test rdi, rdi
    jz 1f
    mov [rdi], rax
1:  ret

    .org 0xb8, 0xcc
original:                           # Vdso replaces this by the prologue of the kernel's function if it can decode that.
    movabs r9, 0x46524f5a00000000   # SeccompFilter.BYPASS_COOKIE
    mov eax, 228                    # SYS_clock_gettime
    syscall
    xor r9d, r9d                    # No later call may carry the cookie.
    ret
    .org 0xd0, 0xcc
