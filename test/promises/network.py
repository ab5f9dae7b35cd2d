"""TCP proxies that can suspend the traffic between processes."""
import asyncio
import os
import random
import socket
import struct
import threading

SOCK_DIAG_BY_FAMILY, NETLINK_SOCK_DIAG, NLM_F_REQUEST = 20, 4, 1
# The offset of idiag_inode in a reply: see sock_diag(7).
INODE_OFFSET = 84


def find_socket_inode(local, remote):
    """Returns the inode of the TCP socket with these addresses, or None if it is closed."""
    identity = struct.pack("!HH16s16sIq", local[1], remote[1], socket.inet_aton(local[0]), socket.inet_aton(remote[0]), 0, -1)
    request = struct.pack("=BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1) + identity
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(struct.pack("=IHHII", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0) + request)
        reply = netlink.recv(8192)
    return struct.unpack_from("=I", reply, INODE_OFFSET)[0] if struct.unpack_from("=H", reply, 4)[0] == SOCK_DIAG_BY_FAMILY else None


def has_socket(pid, inode):
    try:
        names = os.listdir(f"/proc/{pid}/fd")
    except OSError:
        return False
    for name in names:
        try:
            if os.readlink(f"/proc/{pid}/fd/{name}") == f"socket:[{inode}]":
                return True
        except OSError:
            pass
    return False


class Network:
    """All processes reach a target at one address, so a proxy tells them apart by the owner of the connecting socket.

    The bytes of a cut link wait. They then arrive late, as after a retransmission, or the connection closes.
    """

    def __init__(self, processes):
        # Each cut is a function that tells whether a sender's bytes to a receiver wait.
        self.processes, self.cuts, self.tasks, self.loop = processes, [], set(), asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def start_proxy(self, address, targets):
        """Forwards each connection to a random one of targets that accepts it. targets maps the processes' names to their addresses."""
        host, port = address.split(":")
        server = asyncio.start_server(lambda reader, writer: self.serve_connection(reader, writer, targets), host, int(port))
        asyncio.run_coroutine_threadsafe(server, self.loop).result()
        return address

    async def serve_connection(self, reader, writer, targets):
        self.tasks.add(asyncio.current_task())
        peer = writer.get_extra_info("peername")
        inode = peer and find_socket_inode(peer, writer.get_extra_info("sockname"))
        source = inode and next((name for name, process in list(self.processes.items()) if has_socket(process.pid, inode)), None)
        for target in random.sample(list(targets), len(targets)):
            host, port = targets[target].split(":")
            try:
                target_reader, target_writer = await asyncio.open_connection(host, int(port))
            except OSError:
                continue
            copies = [asyncio.create_task(self.copy_bytes(reader, target_writer, source, target)),
                      asyncio.create_task(self.copy_bytes(target_reader, writer, target, source))]
            await asyncio.wait(copies, return_when=asyncio.FIRST_COMPLETED)
            for copy in copies:
                copy.cancel()
            target_writer.close()
            break
        writer.close()
        self.tasks.discard(asyncio.current_task())

    async def copy_bytes(self, reader, writer, sender, receiver):
        try:
            while data := await reader.read(1 << 18):
                has_waited = False
                while any(is_cut(sender, receiver) for is_cut in list(self.cuts)):
                    has_waited = True
                    await asyncio.sleep(0.05)
                if has_waited and random.random() < 0.3:
                    return
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
